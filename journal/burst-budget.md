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

## What remains

Unknown outcomes are rarer, but not gone, and the simulator does not show the rest. The lasting refusals are [an open bug](bugs/chain_outlasts_burst.md).

An overload that only retries sustain was not reproduced. Five nodes on two shared cores got 8,000 concurrent writes of 100 keys, each repeated until it committed. Both builds had finished after 13 to 15 s,
with refusals that fell as the writes ended. The case that was reported had a memory budget of 128 MiB, which was not tried.
