# A process that started during its replacement's rebuild counted in a quorum

**Closed** by [membership without clocks](../membership-without-clocks.md). The rest describes the fourth release.

**Found by** a model-run comparison of [an earlier entry](claim_slot_errors.md) with the guarantees of 83e5266.

**Symptom.** A node is replaced, and its original restarts behind a partition while the replacement is `rebuilding`. The rebuild ends, and the replacement commits with one peer.
That peer returns with an old disk, the original completes the quorum of all replicas, and the commit is lost. All clocks are correct.
On real processes with three regions, a get returned the overwritten value in 3 of 3 runs. A control with the restart before the replacement's start passed.

**The promise.** In 83e5266, a replica counts against the limit on lost writes until `status` no longer shows it as `rebuilding`. Both starts precede that, so the peer's disk is the only lost one.
A later sentence of the guarantees counted such a start as an old disk for as long as its process runs. That weakened the promise, and now applies only to a start after the rebuild.
The procedure for a replacement rules the history out, since its first step keeps the original from starting.

**Cause.** [Renewals of a claim](minority_claim_admits_replaced_process.md) are dated 2 s back, and ended with the rebuild. A start in its last 2.25 s thus followed the claim for good.

**Fix.** Renewals continue until their date is 750 ms after the end of the rebuild. The same steps then kept the commit in 3 of 3 runs.

- It admits no further process. A later date only raises the slot and lowers the age, and both only remove a process from the quorum of all replicas.
- With correct clocks and prompt messages, it excludes no process whose predecessor has stopped. Every renewal is still dated 2 s before a time at which that predecessor ran.

**Cost.** The clock error or delay that [excludes a process wrongly](clock_error_excludes_process.md) is up to 2.85 s smaller, but no renewal brings it under 2 s.
A process that starts within about 600 ms of the end of its predecessor's rebuild is excluded if that predecessor keeps running. No format changed.

Of 40,000 replacement seeds from 1000002000000, none lost a commit and one stalled: 1000002024197, which passes without the fix.
Its trace shows [a delayed claim](clock_error_excludes_process.md) whose process crashed before any renewal. 2,000 seeds from 95000000 passed.

**What remains.** Some replica that keeps its disk must learn of a renewal that was sent about 2.5 s after the start, directly or through a peer. With three regions, compare two histories
in which region 2 is cut off from the moment at which a process starts on the replaced directory of region 0:

| | The replacement in region 0 | Region 1 |
| --- | --- | --- |
| A | Ends its rebuild just afterwards, commits with region 1, and is cut off | Returns with a copy of its disk from that moment |
| B | Failed for good just before | Crashed at that moment, and returns with its own disk |

The three running processes have the same logs, messages and clocks in both. The fault model requires that the group recovers in B, and doing so loses a commit in A.

An independent, model-run test of the fix lost the commit in 3 of 3 runs with a pause in place of the early partition: the replacement was paused at the end of its rebuild, and resumed once region 2 was cut off.

| option | result |
| --- | --- |
| Date renewals 750 ms ahead | The remaining case keeps its commit, but groups stop with one process per node and correct clocks. All four cases of `TestDiskThatIsLostAfterTheLastAdmissionCompletesTheQuorumOfAllReplicas` fail, and one more test. |
| End a rebuild only while a majority of the other replicas logs renewals | Not built. With three regions no rebuild would end while a peer is down, and history A remains for a start just before the end. |

**Tests.** In `simulation.TestStartOnTheReplacedDirectoryDuringTheRebuildCountsInNoQuorum`, the cases "late start" and "start at the end" fail without the fix, and "minority misses renewals" is expected to fail.
`TestWallClockErrorLongAfterARebuildDoesNotExcludeTheNextProcess` fails if renewals never end. The [replacement seeds](../replacement-seeds.md) still count such a start as an old disk, and so do not reach this bug.
