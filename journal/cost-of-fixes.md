# What the correctness fixes cost

83e5266 and cfe6f9c ran alternately, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores:

    ./forestamp bench scenarios/calm.toml; ./forestamp bench scenarios/exchange.toml

| scenario | figure | 83e5266 | cfe6f9c |
| --- | --- | --- | --- |
| `calm` | p99.99 of the worst region, target 1.25 | **1.31**, 1.15, 1.18 | 1.15, 1.18, **1.29** |
| | Server CPU per trade, µs | 428, 404, 405 | 436, 455, 444 |
| | Bytes per trade between regions | 2,598, 2,604, 2,603 | 2,965, 2,965, 3,002 |
| `exchange` | p99.99 of the worst region, target 1.5 | **1.52**, **1.91**, **1.70** | **1.504**, **1.505**, **1.52** |
| | Server CPU per trade, µs | 473, 472, 483 | 479, 487, 476 |
| | Bytes per trade between regions | 2,803, 2,998, 2,836 | 3,180, 3,165, 3,174 |

Every run kept its invariants, and every trade had a result. By the medians, traffic between regions grew by 12% to 14% without TLS. CPU grew by 10% in `calm`,
and stayed within the earlier range in `exchange`. The CPUs waited for their host for 14, 2 and 2 s in the runs of 83e5266, and 5, 22 and 7 s in the others.
