# Further measurements

These figures come from various earlier commits. [Performance](../docs/performance.md) has the current figures.

## Backup, restore and import

Measured on one group of five shared machines with 8 cores and 2 GiB each, with TLS, round trips of 70 to 190 ms and 5 GB in rows of
1 KB. The times for 40 TB are extrapolated to 12 groups at the same rate each.

| operation | MB/s per group | limit | p99.99 ratio of 15,000 trades/s (alone: 1.34 to 1.44) | 40 TB |
| --- | --- | --- | --- | --- |
| `backup` | 101 | The default rate | 1.23 to 1.30 | 9 hours |
| `backup --rate-mib-per-s 0`, one run | 163 | | | 6 hours |
| `restore` from one region, one run | 41 | The slowest link: 44 | | 23 hours |
| `import` from one region | 40 to 45 | The same | 1.45 to 1.62 | 23 hours |
| The benchmark's load, from five regions | 73 to 94 | The slowest replica; the links carry 148 | | 10 to 13 hours |

## Against etcd

One run of [`etcd_comparison.toml`](../docs/benchmarks.md#comparison-with-etcd) (1,000 trades/s, almost no conflicts, one 300 ms pause in each region) with etcd 3.4.16 and Forestamp's first
release, on a 32-core virtual machine that other work also used. Both stores completed all 30,234 trades and kept the invariants.

| region | etcd: p50 | p99 | p99.99 | Forestamp: p50 | p99 | p99.99 |
| --- | --- | --- | --- | --- | --- | --- |
| 0 (etcd's leader) | 0.81 | 2.44 | 3.81 | 1.07 | 1.19 | 1.56 |
| 1 | 1.23 | 2.89 | 4.33 | 1.04 | 1.18 | 1.33 |
| 2 | 1.16 | 2.57 | 3.96 | 1.12 | 1.18 | 1.30 |
| 3 | 1.34 | 3.03 | 3.54 | 1.12 | 1.20 | 1.39 |
| 4 | 1.53 | 3.04 | 4.78 | 1.14 | 1.23 | 1.43 |

A region has about 6,000 trades, so its p99.99 is its maximum. At 30 trades/s without pauses, etcd's median ratios are 0.60, 0.97,
0.91, 1.13 and 1.29, and Forestamp's 1.00 to 1.11: near its leader, etcd is faster, because it waits for only a majority.

## History checker

One run with 6 threads on a busy AMD EPYC virtual machine. The history is generated and resembles that of
`scenarios/cluster/mission.toml`: 4 million loaded keys, trades that all commit, 3 million of them on one account, and a final
read of all accounts.

| trades | unknown outcomes | file | `--buffer-mib` | time | CPU | peak resident |
| --- | --- | --- | --- | --- | --- | --- |
| 110 million | 50,086 | 13.4 GB | 10500 | 9.5 min | 2,529 s | 18.5 GiB |

Recording a trade takes 0.44 µs, without the compression in the background. Recording and checking a history of 200 calls takes 0.36 ms.

Against [porcupine](https://github.com/anishathalye/porcupine), on 200,000 random histories of 2 to 11 calls with one mutation
each, the checker raised no false alarm and detected 61,918 of the 62,361 invalid ones. The other 443 had partial checks.
[History checker](../docs/history-checker.md) has the commands.

## Simulated latency mechanisms

Latencies of [the scripted tests](../docs/simulator.md#latency-mechanisms), in round trips to the client's farthest region. They omit the client's own hop
and the transport.

| mechanism | test | maximum with it | without |
| --- | --- | --- | --- |
| second route | `TestPausedRelaysMakeNoBatchLate` | 0.94 | 2.80 |
| substitution | `TestSlowNodeInEveryRegionKeepsLatency` | 1.55 | 1.86 |
| substitution, hot accounts | `TestHotAccountsWithSlowNodeInEveryRegionKeepLatency` | 1.81 | 2.81, refusals |
| result copies to standbys | `TestHedgeGetsResultOfAttemptInFlight` | 1.33 | 2.23 |
| result from an unasked replica; early pull of a result | `TestPausesOfBothResultSourcesKeepLatency` | 2.16 | 2.48; 2.43 |
| drop of a late batch | `TestBatchThatIsLateInItsRegionCostsNoDetour` | 1.40 after the stall | 2.41 |
| restamp on late notices | `TestLateBatchCostsOneDetour` | 2.38 after the stall | 2.62 |
| margin from lateness | `TestHabituallyLateCoordinatorAddsMargin` | 1% stamped again | 17% |
| delivery of undecided slots | `TestUndecidedBatchDelaysNoUnrelatedAttempt` | 1.02 | 1.41 |
| evaluator | `TestHotAccountsKeepLatency` | 1.14 | 2.38, refusals |
| choice of evaluator | `TestHotAccountsKeepLatencyWhenEvaluatorsPause` | 1.28 | 1.60 |
| close delay | `TestCloseDelayShortensStampsOfCentralRegion` | 0.93 | 1.02 |
| rejoin within a generation | `TestCrashAndRejoinDelayNoDecision` | 1.66 | 2.20; 3.47 with a second process |
| life cycle | `TestReturnOfARegionKeepsLatency` | 1.30 | 2.42 |
| joining | `TestImmediateRestartOfARegionKeepsLatency` | 1.27 | 2.71 |
| padding while joining | `TestImmediateRestartOfARegionKeepsLatency` | 1.27 | 10.4 |
| parallel record requests | `TestReturnOfANodeKeepsLatency` | 1.38 | not healthy in time |
| group windows | `TestOverloadedGroupRefusesOnlyItsOwnRequests` | 2.73 | 19.6 |
| partition windows | `TestOverloadedPartitionRefusesOnlyItsOwnRequests` | 2.96 | 23.5 |

The last two offer about twice the capacity for 4 s, and the figures are those of its second half.

## Simulated scale

The output of [`forestamp-sim scale`](../docs/simulator.md#scale): means per node, with the maximum in parentheses. Every trade got its result.

| nodes | frames/s, idle | kB/s, idle | peers, idle | heap MB, idle | frames/s, loaded | kB/s, loaded | peers, loaded | heap MB, loaded |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 15 | 227 (228) | 16 | 6 | 0.09 | 2,976 (3,357) | 1,140 | 6 | 5.30 |
| 100 | 456 (485) | 47 | 23 | 0.14 | 5,453 (5,863) | 1,786 | 23 | 6.33 |
| 200 | 716 (785) | 82 | 43 | 0.20 | 6,254 (6,615) | 1,883 | 43 | 6.58 |
| 1,000 | 2,190 (2,190) | 300 | 203 | 0.56 | 12,910 (13,471) | 2,254 | 203 | 7.02 |

Peers are the distinct destinations in that second. The heap includes the simulated disk, the checks and the frames in flight.
