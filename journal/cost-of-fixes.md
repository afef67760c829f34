# What the correctness fixes cost

83e5266 and 6d2942a ran alternately, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores:

    ./forestamp bench scenarios/calm.toml; ./forestamp bench scenarios/exchange.toml

| scenario | figure | 83e5266 | 6d2942a |
| --- | --- | --- | --- |
| `calm` | p99.99 of the worst region, target 1.25 | **1.60**, 1.17, **1.37** | **1.41**, **1.33**, 1.19 |
| | Server CPU per trade, µs | 505, 441, 428 | 487, 467, 453 |
| | Bytes per trade between regions | 2,646, 2,598, 2,611 | 2,964, 2,955, 2,969 |
| `exchange` | p99.99 of the worst region, target 1.5 | **3.06**, **infinite**, **1.56** | **1.53**, **1.53**, **1.56** |
| | Server CPU per trade, µs | 553, 522, 490 | 488, 483, 526 |
| | Bytes per trade between regions | 3,102, 3,179, 2,805 | 3,209, 3,169, 3,208 |

No run reported a broken invariant. The second `exchange` run of 83e5266 refused 2,785 trades, and all other trades had a result. Three of each commit's six runs also missed
the target for the median. By the medians, `calm` took 6% more CPU and 14% more traffic between regions, without TLS. In `exchange` the CPU times overlap, and that traffic grew by 3%.

The host was busy: the CPUs waited for it for 882, 324 and 158 s in the runs of 83e5266, and for 194, 207 and 251 s in the others. On a quiet host, with waits of 2 to 22 s,
the fixes up to cfe6f9c took 10% more CPU in `calm`, and 12% to 14% more traffic in the two scenarios.
