# After a lost disk, a clock error made a process take itself for replaced

**Closed** by [membership without clocks](../membership-without-clocks.md). The rest describes the fourth release.

**Found by** the simulator, as the cost of [ordering a start and an admission by time](restarted_process_counts.md).

**Symptom.** A replica starts with an empty disk, its monotonic clock steps ahead by a minute, and both peers restart before they have readmitted it.
The group needs the quorum of all replicas, and commits nothing until that process is restarted. Its log says so. No data is lost.

**Cause.** The process subtracts its uptime from cluster time, and so seems to have started before the last admission of its replica.

**Other triggers.** Each needs a log that lacks the node's last claim. The first four need an error above the time from that claim to the start.

| trigger | error |
| --- | --- |
| The wall clock of the process is behind, or that of the claimant was ahead | Their difference; a cost of [using both clocks](cluster_time_hides_claim.md) |
| Cluster time loses on the monotonic clock before the process is admitted | By calculation, its margin of 2 s in 5.5 hours at 100 ppm, or in 33 minutes of slewing |
| Delayed messages lower [the owner's age](invalid_wall_clock_admits_replaced_process.md) | The least delay of the claimant's messages to any peer, plus that of the messages since |
| All peers restart with wall clocks that were set back, so their downtime is missing from that age; an independent, model-run test found it in 2 of 2 runs, which 6c2f984 passed | The part of that downtime in which the process ran |
| The original restarts after its replacement has started, and then fails; found by an independent, model-run test | None: the replacement has the log and the messages of a process that was itself replaced |

One of 8,000 replacement seeds showed the delay: a claimant crashed at once, the only peer that had heard it lost its disk, and the others heard the claim 1.7 s late.
Three later seeds have the same cause. In each, the slot of the claim is correct, and a peer dates the owner's age from when it reads the claim:

| seed | claim | next start, without the claim in its log | first read by a peer | why so late |
| --- | --- | --- | --- | --- |
| 1000001105602 | 18.2 s | 18.5 s | 20.9 s | The only reachable peer had an inbound delay of 1.9 s, and was paused |
| 1000001119415 | 16.2 s | 16.8 s | 19.8 s | The only reachable peer had an inbound delay of 1.4 s, and a partition dropped all frames but one that was delayed further |
| 1000002024197 | 11.3 s | 11.3 s | 11.7 s | The claimant had an outbound delay of 0.3 s |

Without the comparison of ages these seeds pass, but all four cases of `TestClaimWithAWallClockThatIsBehindExcludesTheEarlierProcess` lose a commit.
A peer cannot tell a late claim from a prompt one whose wall clock is behind.
On 341e70e, one of 30,000 further replacement seeds stalled with this symptom: 1000003005692. It was not traced.

**Fixed triggers.** One-way delay made cluster time wrong by half of a round trip with correct clocks, which stalled seed 83002573 of 6c2f984. Its margin now covers that.
[A peer's wall clock](peer_wall_clock_excludes_process.md) no longer matters either while its offset is constant.

**Why it stays open.** Take a process with a correct clock that did start a minute earlier, was paused for that minute, and was replaced meanwhile. It reads the same
monotonic clock and log, and gets the same messages if a peer has an old disk. Counting it loses a commit. Each option would count it in some case that is safe today, and none was built:

| option | loses a commit if |
| --- | --- |
| Count the process after a timeout, or restart it automatically | its replacement stays cut off for that long |
| Omit gaps between readings from the uptime | the gap was a pause |
| Omit a gap that the wall clock does not share | the wall clock stood still or was set back during a pause |

**Test.** `simulation.TestProcessWithAnEmptyDiskCompletesTheQuorumAfterAMonotonicStep` is expected to fail; without the step, the group recovers. The test also requires that the process
reports its state, and that its restart restores the group with the commit. The test whose name ends in `AfterALaterRestartOfItsPredecessor` does the same for the last row, `AfterADelayedClaim` for the delay, and `AfterAStartDuringOneWayDelay` covers the fix.
`AfterAPausedPeerReadsAClaim` and `AfterADelayedClaimToOnePeer` script the two seeds, since a change of the protocol can give a seed another history.
