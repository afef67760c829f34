# The cost of the fixes at the limits of load and data

The budget of a burst changed admission, and the bound on memory put a check into every read from a client. Did either cost ordinary traffic anything?
2d37489 (before) and 14f6991 (after) ran alternately on a 32-core AMD EPYC host, three times each, with no discarded run. Only `exchange` was verified, and its invariants held.

| | before | after |
| --- | --- | --- |
| wait of the host's CPUs for other tenants in each round, s | 411, 50, 2 | 20, 2, 2 |
| `calm`, p99.99 (target 1.25) | 1.21, **1.49**, 1.17 | 1.19, **1.40**, 1.15 |
| `exchange`, p99.99 (1.5) | **1.74**, **4.17**, 1.48 | **1.54**, 1.48, 1.47 |
| `region_loss`, p99.99 of its first check | 1.44, 2.39, 1.33 | 1.36, 1.35, 2.496 |
| of its second | 1.44, 1.36, 1.34 | 1.36, 1.35, 1.34 |
| CPU per trade of `calm`, µs | 589, 647, 489 | 541, 421, 423 |
| of `exchange` | 599, 733, 485 | 583, 522, 496 |
| of `region_loss` | 529, 507, 422 | 458, 424, 452 |

The host was contended in two rounds of the earlier build, so the later one's lower figures are no gain. The quiet rounds show no difference beyond their scatter.
The 1.40 of `calm` and the 2.496 of `region_loss` occurred in quiet rounds, and were not traced. The runs on 110 and 30 servers precede both changes, and were not repeated.
