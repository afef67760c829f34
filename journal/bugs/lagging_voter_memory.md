# A replica that was catching up exceeded its memory budget after its peers restarted

An independent, model-run test of storage and restarts found it on real processes, also on 83e5266. One of three replicas was catching up under a load of large puts
when all nodes were killed and started.

| Peak RSS of that replica, MiB, on a shared host | Budget | Before | After, one run |
| --- | --- | --- | --- |
| From a snapshot, puts of 120 KB, after 24 s | 256 | 711, 708 | 141 |
| From records, puts of 1 MB, after 20 s | 1,024 | 2,680 | 510 |

**Cause.** The restart starts a generation, in which the lagging replica is a participant. It ignores its peers' states until it has caught up, so `isAdopting` holds for the whole
catch-up, while the peers vote and decide. `mayFetchBatches` exempted every slot above the decided prefix from the memory limit during adoption, and each live decision marks
its batches as missing. A trace showed 584 MiB held against a limit of 14 MiB. All 4,350 batches accepted beyond the limit took this path, and all were of decided slots.
None was settled, delivered or among the next 16 instances, which were the other candidates.

**Fix.** The exemption covers only undecided slots.

**Liveness.** `setDecision` releases an instance's ballots, so `castAdoptedVotes` requires no batch of a decided slot, and neither does `findNextBallot`. Every batch that
adoption needs is thus still exempt. Only a delivery needs the others. It gets them as on any replica that is not adopting: they are fetched once they are among the next 16 instances.
A peer that has voted for a batch keeps it until it has applied the slot, and then serves the slot's record.

**Cost.** A replica at its limit fetches those batches later, or takes records instead. With a peer killed 8 s after the restart, so that the group needed the lagging replica, the first commit came
after 26 s before the change and after 25 s with it, in one run each. In both versions the replica was still not ready after 20 s of the puts of 1 MB while both peers ran.

**Tests.** In `internal/protocol/ordering`, `TestLaggingParticipantBoundsTheBatchesOfDecidedSlots` fails without the fix, and
`TestAdoptionFetchesTheBatchesOfUndecidedSlotsBeyondTheMemoryLimit` fails if the exemption is removed altogether. 5,000 simulator seeds from 9310000 passed.
