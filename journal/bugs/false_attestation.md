# A false attestation can lose commits (no fix is possible)

**Found by** a review of the guarantees, and in another form by seed 1000002006540.

**What is checked.** `attest` names the incarnation and the owner, ends when another disk claims the replica, and needs `--accept-data-loss` without a majority of complete disks.
`membership.TestExhaustiveReplacement` covers true statements in every order.

**The statement cannot be checked.** Take three replicas. A and B commit a write, which C lacks. B's directory is then replaced by an old copy, and a process of A starts on an empty disk. In one history, A's previous
directory is destroyed, and nothing was committed since the copy. In the other, that directory is only unreachable, and holds the write. The three running processes have the same disks and exchange the same messages in both.
Whatever rule resumes the group in the first history, on the operator's word, also resumes it in the second. Refusing both would leave no way to recover from one lost disk and a power loss.

**Nor can the command tell which directory is needed.** An old copy equals a disk that was down since the copy was taken. So if another replica runs on one, the directory that the operator destroys may hold the only copy of a batch, and
no process can know that. The group then has two replicas of three with lost writes, which is [beyond the fault model](../../docs/guarantees.md#fault-model). It waits for the batch instead of answering wrongly.
