# Errors of cluster time hid the claim of a replacement

**Found by** an independent, model-run test of [the previous fix](claim_slot_errors.md) on real processes; the drift by calculation and a test.
In each loss, a node restarts behind a partition and is replaced, a writer returns with an old disk, and the earlier process completes the quorum of all replicas.

**Cause.** The comparison took a synchronized clock for a correct one. A clock that measures no majority keeps its offset, whatever its error.

| case | cause | fix |
| --- | --- | --- |
| A commit is lost; the earlier process's cluster time is 32 s behind | It ignored the claim as one in the future | No slot is ignored. A claim that the log held at the start precedes that start, so a restart still ends a false exclusion. |
| A commit is lost; the replacement's cluster time is 33 s behind | Its claim preceded the earlier start | A claim is no earlier than the wall clock. If the peers report a time over 250 ms ahead, it is 750 ms after that. |
| A commit is lost after one-way delay has ended | The error remained, but its allowance followed the current round trips | The allowance also covers the round trip of the last measurement |
| A commit is lost after 20 minutes of slewing and drift | Cluster time gained 1,100 ppm on the uptime | A start is no later than the wall clock at that start |
| A group stops after a quick restart on links of 1.5 s | The allowance moved the start before the claim in its own log | That of the first row |

**What was tried.** A first version used only cluster time, and moved a start back by 1/800 of the uptime. It passed the five reproductions on real processes, but stopped a simulated
group with correct clocks after an outage of 10 minutes. The wall clock needs no such allowance, and also covers a stopped monotonic clock and a step of cluster time.
[The age of the owner](invalid_wall_clock_admits_replaced_process.md) has since replaced the allowance and the peers' times.

**Cost.** A wrong wall clock can now [exclude a process](clock_error_excludes_process.md) with an empty or old disk. No format changed.

**Not changed.** A replica that is active before it is synchronized can advertise a base clock at its old decided slot. By reading, that is how cluster time fell behind with correct clocks.

**Tests.** Those of `ordering/admission_order_test.go`, `simulation.TestDriftAndSlewingDoNotAdmitAReplacedProcess`,
`TestRestartAfterAClaimCompletesTheQuorumOnSlowLinks`, and `TestRestartedProcessWithAStoppedClockCountsInNoQuorum` with a correct wall clock.
