# Hot accounts miss the contract while every region lacks a replica

**Open near the capacity of execution; fixed below it.** Found in the simulator during the work on [shares by demand](../demand-shares.md), at 200 nodes with three hot accounts and 6,000 trades/s: 3.7 round trips.

It needs no large cluster. Five regions each lack the replica of one of three groups, so two of those groups have a bare majority. Two hot accounts are in those. Each figure is from one seed.

| nodes | trades/s | slowest call, in round trips |
| --- | --- | --- |
| 15 | 300, without hot accounts | 2.21 |
| 15 | 2,000 | 2.39 |
| 15 | 6,000 | 2.69 |
| 20 | 6,000 | 2.97 |
| 200 | 6,000 | 2.74 |

The slowest calls wait 160 to 200 ms for the votes of a bare majority, and then 60 to 140 ms behind their chain. Real processes at 12,000 trades/s, half of them on the hot accounts, gave 2.73 in region 0.

## Causes

Region 1 answers region 0's trades for group 0, which it decides after 195 ms. It has group 1's reports from region 0 after 200 ms, so the floor is 2.3. A blocked task's report came after 255 ms instead, for two reasons.

- Region 0 described a blocked task to region 1's evaluator only after twice the lag of the slowest group, so that a backlog is not shared. A late decision is no backlog, and the subscriber has it sooner. With subscribers, only the queue delay counts.
- That evaluator also needs group 0's reports for the task's predecessors. Their sharer forwards those, so they went from region 1 to region 0 and back. A replica now copies its reports for a substituted replica to its own evaluator.

Both apply only below the high volume of reports, at which they would add to an overload of the evaluator.

| Simulated cost of an attempt | accounts | before | the first alone | the second alone | both |
| --- | --- | --- | --- | --- | --- |
| 30 µs | two hot ones | 2.35 | 2.33 | | |
| 30 µs | and 300 that recur | 2.63 | 2.68 | 2.53 | 2.33 |
| 200 µs | two hot ones | 2.80 | 2.70 | | 2.73 |

The first row suggested that the simulated CPU was the only cause, until the real processes refuted that. In the last row the hot groups are busy most of the time.
Real processes then gave 2.42, in one run. With 5% of reads on those accounts, the slowest read took 2.82 before and 2.71 afterwards; it was not traced.

**Tests.** `simulation.TestHotAccountsKeepLatencyWithAReplicaMissingInEveryRegion` has the second row. `TestHotAccountsNearCapacityKeepLatencyWithAReplicaMissingInEveryRegion` has the last, and is expected to fail.
