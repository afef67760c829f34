# The start of a copy overloaded a destination that was short of CPU

**Found by** [`growth.toml`](moving_hot_chain.md#growthtoml), whose slowest trades came early in the copy or in the drop.

**Cause.** A flow started at 40 MiB/s, whatever its groups could take, grew by half in 200 ms, and learned of a delay only after a round trip. The transfers of that time queued in the destination, which as the mirror
takes part in every trade of a moving hot account. A flow never fell below 10 MiB/s, at which that queue did not drain. The drop then began at the last rate of the copy.

**Fix.** Each phase starts at 10 MiB/s, grows by at most a third in 200 ms, and can fall to 5 MiB/s.

The slowest trade of the test, in round trips; its limit is 1.75. The last column is `TestCopyOfAHotAccountKeepsItsChainInTheEvaluator`, whose copy must end within 2.5 s.

| start, MiB/s | growth | least rate | seeds | slowest trade | the other test |
| --- | --- | --- | --- | --- | --- |
| 40 | 3/2 | 10 | 1 | 3.90 | passes |
| 4 | 3/2 | 10, once reached | 12 | 1.26 to 1.76 | not run |
| 4 | 4/3 | 10, once reached | 16 | 1.25 to 1.34 | fails |
| 8 | 4/3 | 10, once reached | 11 | 1.30 to 1.52 | fails |
| 10 | 4/3 | 10 | 12 | 1.28 to 1.79 | passes |
| **10** | **4/3** | **5** | 20 | 1.28 to 1.60 | passes |

With the third row, a copy of four times the rows under 10 s of trades stayed at 1.45 to 1.55 in four seeds, so the control also holds once it has reached the capacity.

`growth.toml` on a quiet 32-core host. No trade was late or without a result in any run. The runs before the fix were not verified; those after it kept every invariant.

| build | p99.99 until 47 s (limit 1.75) | from 47 s (limit 2.5) | slowest trade from 21 to 25 s, around the end of the move | adding, s | removing, s (limit 55) |
| --- | --- | --- | --- | --- | --- |
| before | 1.60, 1.45, 1.60 | 1.60, 1.55, 1.56 | 1.62, 1.53, 1.67 | not recorded | not recorded |
| after | 1.55, 1.46, 1.45 | 1.57, 1.56, 1.54 | under 1.3 | 22.4, 22.2, 22.2 | 48.1, 48.0, 43.5 |

So the scenario met its latency limits on a quiet host before this fix too. Its runs with trades without a result were of the fifth release, on hosts whose CPUs waited 349 s or more for other tenants. The first
run after the fix waited 123 s, and no run had more.

**Cost.** By arithmetic, a phase reaches 128 MB/s of 2 KB rows after 2.1 s instead of 0.8. While its groups lag for another reason, a move runs at half its former rate.

**Tests.** `simulation.TestCopyToANewGroupOnSlowCoresKeepsLatency` and `placement.TestEachPhaseStartsAtTheInitialRate`.
