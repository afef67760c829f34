# Against the fifth release, on one host

Did the work for 110 servers change the results of 15 servers at 20,000 trades/s?
The release 6b63c96 (old) and 482b8f1 (new) ran alternately on a quiet 32-core AMD EPYC host, old first, three times each, with no discarded run.
Each run was `calm`, `exchange` and `hot_accounts`, in that order, with that commit's own load generator and client:

    go build -o fs ./cmd/forestamp
    ./fs bench scenarios/calm.toml --json calm.json

Latencies are the worst region's, in round trips. Bold misses the target, and those two benchmarks exited with 1; the other 16 exited with 0.
In all 18 the invariants held and every trade had a result.

| scenario (p99.99 target) | commit | p50 | p99.99 | server CPU per trade, µs | p99.99 of reads | longest fsync, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `calm` (1.25) | old | 1.099, 1.095, 1.095 | **1.253**, 1.163, 1.155 | 501, 451, 444 | 2.06, 2.02, 2.05 | 8, 12, 7 |
| | new | 1.096, 1.096, 1.096 | 1.173, **1.491**, 1.149 | 470, 462, 470 | 1.97, 1.82, 1.66 | 8, 47, 9 |
| `exchange` (1.5) | old | 1.133, 1.137, 1.136 | 1.461, 1.466, 1.471 | 461, 494, 476 | 3.05, 2.94, 2.71 | 19, 18, 17 |
| | new | 1.137, 1.138, 1.138 | 1.452, 1.472, 1.480 | 498, 476, 480 | 2.51, 2.59, 2.51 | 25, 17, 22 |
| `hot_accounts` (1.35) | old | 1.138, 1.139, 1.138 | 1.211, 1.217, 1.211 | 483, 515, 462 | 2.05, 2.12, 2.06 | 7, 7, 7 |
| | new | 1.139, 1.140, 1.136 | 1.210, 1.212, 1.217 | 512, 508, 469 | 2.06, 2.02, 2.04 | 8, 11, 14 |

| whole run of three scenarios, s | old | new |
| --- | --- | --- |
| wait of the host's CPUs for the physical host's | 4.6, 3.7, 1.7 | 7.6, 2.4, 1.7 |
| wall time | 180, 177, 174 | 184, 183, 183 |
| CPU time of all processes | 1,980, 1,943, 1,828 | 2,136, 2,021, 1,999 |

- The ranges of the trades' p99.99 and of the servers' CPU per trade overlap in every scenario: three runs show neither a gain nor a loss.
- Each commit missed the target of `calm` once, the new one by more. That run had the longest fsync of all, 47 ms; the miss was not traced.
- The reads' p99.99 is lower in every new run of `calm` and `exchange` than in any old one. In `hot_accounts` the ranges overlap.
- Worse: a whole run, with its setup, load generator and checks, took 4% more wall time and CPU time in the median, and the ranges do not overlap. The cause was not traced.
