# A process that restarted behind a partition counted after its replacement

**Closed** by [membership without clocks](../membership-without-clocks.md). The rest describes the fourth release.

An independent, model-run test of the core found it on real processes, with three regions. A node rebooted while it was cut off, and was replaced.
The replacement and one peer committed a write. That peer returned with an old disk, the replacement was cut off, and the earlier process became
reachable. It completed the quorum of all replicas, and the commit was lost.

**Cause.** [The rule](replaced_process_complete.md) excluded only a process that had ended a rebuild since its start.

## No rule without a clock can exclude it

Take the three running processes in two histories:

| | The process of region 0 | The later owner of region 0 | The disk of region 1 |
| --- | --- | --- | --- |
| A | Started before that owner was admitted | Cut off, with a commit | An old copy |
| B | Started on an old disk after that owner was gone | Gone | Current, after a restart |

Both are within the fault model. All three have the same logs and messages in both, since a message only shows that its receiver started before it arrived.
In B the group must recover, and in A it must not. The same holds if region 0 has an empty disk.

Never counting such a process would stop a group for good after one lost disk and one restart. That was rejected.

## Fix

A claim of ownership carries its slot of cluster time, so a majority logs both before the rebuild ends. A process without a complete disk
subtracts its uptime from cluster time. If its replica has a claim over 100 ms ([now 250 ms](claim_slot_errors.md)) after that, it does not complete the quorum of all replicas.
The comparison only removes a process from a quorum, so no clock error makes the group less safe than before.

A second model-run test lost the commit in two more ways with correct clocks, against the first version of this fix. That version published the slot only
once the process was trusted, so a peer that was cut off meanwhile never learned it. It also counted uptime from when the node had its identity.

**What remains.** History A still loses the commit if [two errors](cluster_time_hides_claim.md) each exceed the time from the earlier start to the replacement's claim, less the margin: the lead of the earlier
process's wall clock over the time of that claim, and the gain of [the owner's age](invalid_wall_clock_admits_replaced_process.md) on its uptime, which takes a clock that stops, drifts or steps. Such a process reads the same clocks as a new one in history B. Stopping that process, as the procedure for a replacement says, rules it out.

**Cost.** In history B, a clock error in the other direction keeps the group waiting until that process is restarted; its log says so. Without that
restart, 9 of 2,000 seeds stalled. The simulator now performs it 10 s after the last fault, and fails if no clock fault or second process of that node explains the need.
A process claims only once it has cluster time. Announcements, states and log headers carry one more vector.

**Tests.** `simulation.TestPeerThatOnlyLoggedTheClaimExcludesTheEarlierProcess` and two cases of `TestCommitOfAReplacementSurvivesOneMoreLostDisk` fail without the fix, and
`TestDiskThatIsLostAfterTheLastAdmissionCompletesTheQuorumOfAllReplicas` covers history B. `TestRestartedProcessWithAStoppedClockCountsInNoQuorum` is expected to fail with a wall clock that is ahead.
