# A move to group 0 was not aborted while that group was down

**Found by** a model-run test of topology changes. Group 0 lost its majority during the removal of a group. The 512 shards that were moving to it refused writes in their healthy source for the whole outage.

**Cause.** An abort is a write of the shard map, which group 0 stores.

**Fix.** A coordinator that counts group 0 as failed plans without the mirrors of a move that is still copying. When a source refuses that, it *releases* the source: it writes the next revision of the
source's ownership row, without the routes from it. Other coordinators learn of that by reading the row after a refusal.

**Why that is safe.** Let the copying move have revision r. A release and the adoption of the finished copy both write r + 1 on the condition of at most r, so one of them wins for good. After the adoption, the mover reads
each source's row, and hands the shards over only if none is released. Otherwise it aborts, with r + 2 or more, which replaces the release. No step reads a clock, and a needless release only costs the copy.

**Mixed releases.** A mover of version 5 does not read the row, so a coordinator releases only if its state with revision r has version 6. Every state with r + 1 then has it too.

**What remains.** Once a source has adopted the finished copy, it cannot know whether the destination has taken over, so its shards need that group. That phase ends with the change of the owner, about 2 s later.

**Cost.** An outage of group 0 aborts the current move, whatever its groups, if a client uses its shards meanwhile. Each phase before the handover has one more read per source.

**What failed.** At first only the mover looked for releases. Seeds whose mover had died then made no progress, because coordinators kept planning with the mirror.

**Related delays.** An abort was announced with the lead, which doubles up to 9.6 s after repeated aborts. One of unavailable shards now applies at once. If the node that carried out the change failed together with
the destination, the abort waited for its lease of 9 s. Another node now takes that over: with real processes, a write committed after 2.0 s instead of 7.7 s, in one run each.

**Tests.** `simulation.TestFailureOfADestinationDuringTheCopyBlocksNoIdleKey/group0` and `TestDestinationDoesNotTakeOverFromAReleasedSource`, whose planted bug omits the mover's read. The seeds with moves send delayed releases at random.
`resharding.TestLeaseIsTakenOverOnlyFromASilentHolderWhoseMoveNeedsAnAbort` covers the lease.
