# A bare majority stopped while one of its members copied a snapshot

An independent, model-run test of the core found it on real processes. With three regions, one replica down and another copying a snapshot, writes
failed without effect after 44 MiB, until the copy ended.

**Cause.** A replica votes YES only for a batch that it holds, and holds it in memory until execution has queued it. Execution stands still during a copy.

**First attempts.** Dropping decided batches from memory was rejected on paper: if the source then loses its disk, which the fault model allows, the
copying replica's log has the only copy of those commits. It would have to read batches back from the log, and replay the log at a start in bounded memory.

A second review found no small change either. None of these was built:

| option | why not |
| --- | --- |
| Drop only the logged batches that a peer has durably applied | The next start, and the installation of the copy, read the whole log into memory. Until then no peer can request a dropped batch. |
| Also truncate the log there | Acknowledged commits would be on one disk. |
| Lend ordering the idle memory of execution | It raises the limit, but a copy can take hours. |
| Execute on the old store meanwhile | It lacks the slots whose records are deleted. |

**A second limit.** The copying replica cannot learn the decisions of the slots that it missed, and closes no slot more than 2,048 instances after its decided prefix.
With small trades and the simulator's default memory, the last commit came 6.8 s after its return at 400 trades per second, and 32 s after it at 20. With 4,096 instances
the former became 13.8 s. Each figure is from one run. Reading batches back from the log would thus pass the first test, but not help a busy group.

A fix must let the replica forget decided slots that only its log and one peer's store hold. If that store is then lost, the replica has to replay hours of log, and
exchange its state, in parts. That changes the rules of recovery, and was not built. Voting throughout a copy would also grow the log without a bound, and keep deleted values in it.

**A voter without a store.** A third review, also on paper, split the problem. Consensus is safe if the copying replica skips to a floor that a peer has decided, provided that it logs the floor
before it deletes any vote. It may then forget a slot that three *other* stores hold durably. That gives five voters during a rebuild, but not a bare majority, in which only two other stores exist. Forgetting there makes the
replica count as a lost disk, which the fault model permits only if it came with one. Both variants need a floor in the log header, deletion of the log ahead of the store, trust before the catch-up,
and an execution that takes records up to that floor. Neither was built.

**Fix: log the peers' records.** All of those options tried to keep *votes and batches* usable. Serving those from the log leaves a gap: the slots that the copying replica never saw decided, and
whose decisions the absent replica had not logged. Deciding them again needs ballots from below the floor, and a new quorum rule. Slot records have no gap. They are outcomes, every peer keeps those
above the slot that a majority holds durably, and a replica already skips the slots that it gets from them. So consensus is unchanged:

- An active replica that is far behind fetches those records a second time, into its vote log. Once they are durable it raises its floor, and execution waits for a peer's records up to there.
- Each chunk repeats the floor, so a start reads only the chunks above it. Chunks are deleted up to the floor or the majority's durable slot, whichever is lower.
- A peer that finds a slot in no store reads it from that log, by a binary search over the floors. No step holds more than a few answers in memory.

Two things were missing from the first version. With answers sized for four sources, one source supplied 400 KB/s to the test's small queues, and 2 of 91 writes failed. And installing the copy
ended the trust of a rebuilding process, which stopped the bare majority for good. It now keeps its trust if the floor covers every slot in which a lost ballot may have counted.

On real processes with three regions, one of them down, 475 MiB of writes all committed during and after a copy. The copying process stayed at 380 MiB, its log grew by twice the
values, and the installation paused commits for 1.4 s. In a second run the source's disk was destroyed and the copying replica restarted; all 3,143 increments came back from its log.

**An independent test** on real processes found three faults of liveness, and no loss, also with deferred attempts in the logged records.

- The log took the space of the snapshot: 484 MiB on a disk of 512. Only the installation truncates it in a bare majority, so the copy never ended and puts stayed refused.
  A node whose log exceeds the headroom now counts as `disk-full` one headroom before the rest of the copy would not fit.
- An append that waited for space kept the majority's durable slot of its start, and the check for space ignored even that. The driver now supplies that slot to the log.
- Without a common cut, a third replica copied the outdated store of the copying one, which was nearer, and lost its copy at the installation. Peers that are far behind are now asked last.

After the return of the third replica, the log's files shrank from 480 to 20 MiB within 10 s.

**What remains.** The installation replaces the node, so commits pause for it. The log's index of chunks takes 48 bytes for each, up to 500 a second. A start scans every segment. A replica still needs a
quorum of the others for its own start. Records come from one source at 16 MiB per round trip at most; a higher rate of writes is throttled by NO votes.

**Tests.** `simulation.TestBareMajorityCommitsWhileAMemberCopiesASnapshot` and the others in its file; `outagetest.TestVoteLogLeavesTheSpaceThatTheSnapshotNeeds` and the others in its file.
