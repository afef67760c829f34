# After a lost disk, a clock error made a process take itself for replaced (open)

**Found by** the simulator, as the cost of [ordering a start and an admission by time](bug-restarted_process_counts.md).

**Symptom.** A replica starts with an empty disk, its monotonic clock steps ahead by a minute, and both peers restart before they have readmitted it.
The group needs the quorum of all replicas, and commits nothing until that process is restarted. Its log says so. No data is lost.

**Cause.** The process subtracts its uptime from cluster time, and so seems to have started before the last admission of its replica.

**Why it stays open.** Take a process with a correct clock that did start a minute earlier, was paused for that minute, and was replaced meanwhile. It reads the same
monotonic clock and log, and gets the same messages if a peer has an old disk. Counting it loses a commit. Each option would count it in some case that is safe today, and none was built:

| option | loses a commit if |
| --- | --- |
| Count the process after a timeout, or restart it automatically | its replacement stays cut off for that long |
| Omit gaps between readings from the uptime | the gap was a pause |
| Omit a gap that the wall clock does not share | the wall clock stood still or was set back during a pause |

**Test.** `simulation.TestProcessWithAnEmptyDiskCompletesTheQuorumAfterAMonotonicStep` is expected to fail; without the step, the group recovers. The test also requires that the process
reports its state, and that its restart restores the group with the commit.
