# The budget of a burst

## Problem

[The standing queue](standing-queue.md#what-remains) left the first second of a burst with unknown outcomes. On a quiet 32-core host, six runs of `hot_overload.toml` at 2d37489, shortened to 17 s, had 5,106 to 35,397.
In three of them a group fell so far behind that its calls were `UNAVAILABLE`.

## Decision

A fixed window cannot suit both a slow host and a fast one, and a group's capacity is unknown before its first overload. But a group has shown that it completes its sustained load, and the backlog of a client's stall
is proportional to that load. So the budget is the sustained load of 360 ms, plus 3,072 calls for an idle cluster. One coordinator alone may still send 6,144 calls at once.

| version, in the simulator | unknown outcomes of `TestBurstLeavesNoOutcomeUnknown` |
| --- | --- |
| A budget of 6,144 plus the sustained load, applied at every view. Expected to be the fix. | 3,304 |
| The same, and a window does not reopen while calls wait. The announced load decays as soon as admission stops. | 2,879 |
| **The same with half of the fixed part** | 0 |

Not built: a capacity estimate from the utilization of execution. At a low load fixed costs dominate that.

## Measurements

A copy of the scenario with four bursts of 4 s, one every 10 s, ran alternately on a quiet 32-core host, old first. The histories were not verified. The new build preceded one change:
it still excused a partition's delay by the queue of an overloaded group.

| build | CPU wait, s | unknown outcomes | bursts with any, of 4 | `UNAVAILABLE` | thousand trades completed per burst | bursts whose refusals lasted over 3 s longer |
| --- | --- | --- | --- | --- | --- | --- |
| old | 53 | 122,618 | 4 | 348,632 | 50 to 135 | 0 |
| new | 12 | 2,999 | 3 | 0 | 219 to 276 | 1 |
| old | 7 | 35,988 | 4 | 0 | 173 to 218 | 1 |
| new | 4 | 7,926 | 4 | 0 | 210 to 278 | 1 |
| old | 2 | 22,369 | 4 | 0 | 212 to 246 | 0 |
| new | 5 | 8,922 | 3 | 0 | 238 to 287 | 1 |

The final build, f45afef, then ran three times on such a host, without an old build beside it. Only `hot_overload` was verified, and kept its invariants.

| scenario | passed | p99.99 by check | unknown outcomes | refused outside a burst |
| --- | --- | --- | --- | --- |
| `hot_overload` | 0 of 3 | 1.22 to 1.25 before the burst; **2.05, 2.90 and 3.34** after it | 1,977; 5,243; 257 | until 3 s after it |
| `peak_faults` | 0 of 3 | 2.27, **4.33**, 2.41, 2.34; 2.27, **4.35**, 2.37, **4.45**; 2.29, 2.10, 2.39, **∞** | 0 | 0; 0; 29,795 |
| `extra/client_stalls` | 3 of 3 | | 0 | 0 |

The late trades of `peak_faults` came in episodes with fsyncs of 96 to 233 ms on [the shared disk](bugs/shared_disk_syncs.md), and its refusals in one during a replica's catch-up. Three runs of 2d37489 failed likewise, one with 32,135 refusals.
Two runs of `hot_overload` still had late trades in second 15, after fsyncs of up to 116 and 137 ms. The third miss was not traced. Of six runs of 2d37489 that ended at second 17, one missed that check,
so the new build may recover more slowly.

`BenchmarkFullSize` had a p99.99 of 2.16, 2.08, 2.30 and 2.41 before, and 2.24, 2.31, 2.17 and 2.30 after, for seeds 1 to 4. No trade was refused.

## What remains

Unknown outcomes are rarer, but [not gone](bugs/burst_fills_base_windows.md). The lasting refusals came from [an overflow of the evaluator](bugs/chain_outlasts_burst.md).

An overload that only retries sustain was not reproduced. Five nodes on two shared cores got 8,000 concurrent writes of 100 keys, each repeated until it committed. Both builds had finished after 13 to 15 s,
with refusals that fell as the writes ended. The case that was reported had a memory budget of 128 MiB, which was not tried. The simulator shows [such an overload](bugs/restamps_sustain_overload.md) with larger requests.
