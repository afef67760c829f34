# After a lost disk, a clock error made a process take itself for replaced (open)

**Found by** the simulator, as the cost of [ordering a start and an admission by time](bug-restarted_process_counts.md).

**Symptom.** A replica starts with an empty disk, its monotonic clock steps ahead by a minute, and both peers restart before they have readmitted it.
The group needs the quorum of all replicas, and commits nothing until that process is restarted. Its log says so. No data is lost.

**Cause.** The process subtracts its uptime from cluster time, and so seems to have started before the last admission of its replica.

**Other triggers.** Each needs a log that lacks the node's last claim. The first three need an error above 250 ms plus the time from that claim to the start.

| trigger | error |
| --- | --- |
| The wall clock of the process is behind, or that of the claimant was ahead | Their difference; a cost of [using both clocks](bug-cluster_time_hides_claim.md) |
| Cluster time loses on the monotonic clock before the process is admitted | By calculation, 250 ms in 42 minutes at 100 ppm, or in 250 s of slewing |
| One-way delay, with correct clocks | Up to half of a round trip per link. The allowance for it also applies to symmetric round trips over 500 ms. |
| The original restarts after its replacement has started, and then fails; found by an independent, model-run test | None: the replacement has the log and the messages of a process that was itself replaced |

Seed 520 of an intermediate version showed the third. A starting replica measured only two peers, one of them over a round trip of 1.1 s, and no running base clock.
It took the lowest of the three wall clocks, which seemed 391 ms behind, and settled in the same update because its settling time had passed without a majority. The other four
restarted and copied its base clock, which then recovered 1 ms per second. The process had started 39 ms after its predecessor's claim, so the margin of 250 ms does not cover that either.
A later settling would not remove the trigger, since the delay can outlast it.

**Why it stays open.** Take a process with a correct clock that did start a minute earlier, was paused for that minute, and was replaced meanwhile. It reads the same
monotonic clock and log, and gets the same messages if a peer has an old disk. Counting it loses a commit. Each option would count it in some case that is safe today, and none was built:

| option | loses a commit if |
| --- | --- |
| Count the process after a timeout, or restart it automatically | its replacement stays cut off for that long |
| Omit gaps between readings from the uptime | the gap was a pause |
| Omit a gap that the wall clock does not share | the wall clock stood still or was set back during a pause |

**Test.** `simulation.TestProcessWithAnEmptyDiskCompletesTheQuorumAfterAMonotonicStep` is expected to fail; without the step, the group recovers. The test also requires that the process
reports its state, and that its restart restores the group with the commit. The tests whose names end in `AfterAStartDuringOneWayDelay` and `AfterALaterRestartOfItsPredecessor` do the same for the last two rows.
