# The claim of a replaced process and further lost disks stop a group

**Closed** by [membership without clocks](../membership-without-clocks.md). The rest describes the fourth release.

**Found by** the [replacement seeds](../replacement-seeds.md), and scripted in the simulator with three and five regions.

**Symptom.** A process keeps running after its replacement is rebuilt. It reaches the peers while the replacement is cut off, claims the ownership, and stops before its first vote.
One peer of two, or two of four, then lose their disks. All replicas run, but the group commits nothing. No answer is wrong, and the other disks hold every commit, but the only way out is to restore a backup.

**Cause.** The claim [makes the replacement's disk incomplete](replaced_process_complete.md), so only a minority of disks is complete.

**The promise.** The fault model says that a group resumes when all replicas run and a majority of disks holds a completed rebuild. It counts a replaced process only once the others have readmitted it,
and this one never voted. The history is therefore within the limit. The procedure for a replacement rules it out, since its first step stops the earlier process.

**Why it stays open.** Suppose that the claimant was rebuilt and committed with exactly the peers that then lost their disks. The remaining replicas can have the same logs, and resuming loses that commit
although the claimant may only be cut off. To tell the two apart, a majority would have to log a second step between the claim and the first vote, and a claimant can stop after that step too.
Nothing was built.

**Test.** `simulation.TestGroupResumesAfterAClaimOfAReplacedProcessAndLostDisks` is expected to fail.
