# Errors in the slot of a claim let a replaced process count

**Found by** leads from a model-run reading of [the order of a start and a claim](restarted_process_counts.md). The [replacement seeds](../replacement-seeds.md)
also found the first case, in 3 of 15,000. All were reproduced in the simulator only, with three and five regions. In each loss, a node restarts behind a partition
and is replaced, a writer returns with an old disk, and the earlier process completes the quorum of all replicas.

| case | cause | fix |
| --- | --- | --- |
| A commit is lost with correct clocks | The replacement claimed within the margin of 100 ms after the earlier start, or within that plus the error from one-way delay | No process claims in its first 750 ms. One with round trips over 500 ms also moves its start back by half of the excess. |
| A group waits for a restart, with correct clocks | One-way delay put a claim 225 ms ahead, so the next process seemed to precede it | The margin is 250 ms |
| A commit is lost long after a clock was corrected | Slots were merged by their maximum, so one in the future hid every later claim | A slot belongs to its owner, and is replaced with it |
| A commit is lost after a step of the replacement's monotonic clock | Its claim had a slot in the future, which is ignored | A claim needs a clock that a majority confirms to within 2 s, and a slot counts if it is no further ahead |

A margin alone cannot fix the first two: a larger one loses more commits, and a smaller one stops more groups. The minimum uptime separates the two cases.

**Cost.** After a restart of all replicas, a simulated group with round trips of 70 to 190 ms is ready in 880 to 920 ms instead of 460 to 500 ms.
One replica rejoins up to 100 ms later (6 runs each). A server's time to open its store counts toward the 750 ms. One region does not wait. No format changed.

**A start during the rebuild.** A process that starts on the replaced directory after the replacement's claim still counts, and a test lost the commit in 4 of 4 runs.
That is a start with an old disk, and so the second of that history. The guarantees said so, but also read as if any restart before the end of the rebuild were covered; they now name the
replacement's start. No slot can cover the whole rebuild, since a majority must log it before that ends. A slot in the future would exclude a
replacement's own restart, and a second claim would make the end of a rebuild wait for a peer that is down.
That reading of the guarantees was later withdrawn, and the case has [its own entry](start_during_rebuild_counts.md).

**Tests.** Those of `simulation/admission_order_test.go`. Each part of the fix was removed in turn, and one of them failed.
`ordering.TestLearnersThatHearNoMajorityOfVotersStartAGenerationAtOnce` keeps its limit, and now gives its members an uptime of a second first.
