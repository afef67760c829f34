# What the correctness fixes cost

83e5266 and 341e70e, the last change of the product, ran alternately, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores:

    ./forestamp bench scenarios/calm.toml; ./forestamp bench scenarios/exchange.toml

| scenario | figure | 83e5266 | 341e70e |
| --- | --- | --- | --- |
| `calm` | p99.99 of the worst region, target 1.25 | **1.305**, 1.150, 1.166 | 1.153, 1.154, 1.206 |
| | Server CPU per trade, µs | 452, 405, 420 | 434, 439, 423 |
| | Bytes per trade between regions | 2,604, 2,609, 2,602 | 2,966, 2,965, 2,967 |
| `exchange` | p99.99 of the worst region, target 1.5 | 1.497, **1.509**, **1.789** | **1.533**, **1.509**, **1.502** |
| | Server CPU per trade, µs | 460, 466, 451 | 467, 458, 479 |
| | Bytes per trade between regions | 2,799, 2,804, 2,888 | 3,174, 3,177, 3,197 |

No run reported a broken invariant, and the bold figures are the only missed targets. By the medians, traffic between regions grew by 14% in `calm` and 13% in `exchange`, without TLS.
The CPU times grew by 3% and 2%, and their ranges overlap. The CPUs waited for the host for 1 to 30 s per run.

Two other series had the same method:

| commit | host | scenario | p99.99 of 83e5266 | p99.99 of that commit | its CPU time |
| --- | --- | --- | --- | --- | --- |
| e8a373b, with the same server | waits of 3 to 62 s | `calm` | **1.480**, 1.148, 1.155 | 1.207, 1.164, **1.259** | +6% |
| | | `exchange` | **1.514**, **1.522**, 1.495 | **1.596**, **1.633**, **1.506** | +8% |
| 6d2942a | waits of 158 to 882 s | `calm` | **1.60**, 1.17, **1.37** | **1.41**, **1.33**, 1.19 | +6% |
| | | `exchange` | **3.06**, **infinite**, **1.56** | **1.53**, **1.53**, **1.56** | −7% |

In the run with an infinite ratio, 83e5266 refused 2,785 trades.
