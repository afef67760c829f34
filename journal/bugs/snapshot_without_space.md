# A replica without room for a snapshot waited for ever

**Found by.** A model-run [audit of the promises](../promise-audit.md). A store of over half the disk left no room for its copy, and deleting keys did not help.

**Cause.** The old store was kept until the copy was complete, and an outdated replica applies no deletion.

**Fix.** No copy starts or continues that does not fit. If it would fit without the store, and the store is redundant, the node discards the store. Otherwise it
deletes nothing, reports the missing space, and tries a new snapshot every 10 s, which is smaller once keys are deleted.

## Why a discard stays within the fault model

Emptying the directory would be a lost disk that nobody chose, and could coincide with a real one. A discard keeps everything by which a lost disk does harm:

| what a replica holds | after a discard at applied slot *s* |
| --- | --- |
| Ballots, batches, incarnations, owners, completeness | Kept: the vote log, `IDENTITY` and `INVENTORY` are untouched. `INVENTORY` rises to *s*, so the loss of `DISCARDED` prevents the start. |
| The knowledge that the slots up to *s* are decided | Kept in `DISCARDED`, so it never votes in them again. Its states in an exchange are as before. |
| The effects of those slots, and their reports | Dropped, but a majority without it has durably resolved *s*. Their stores keep the records that other groups need, and a snapshot includes those. |

That majority must not discard too. Replicas rank by durable slot, and then by region, and one discards only if a majority ranks above it. A discarded replica announces no later slot,
so the highest-ranked majority never discards, whatever the delays. An announcement may be from a disk that was lost since; that loss counts against the limit until its rebuild has
resolved the same slot. The data is thus on a majority less the lost disks, as any commit is. An untrusted replica announces no durable slot to ordering, and a discarded one
cannot end a rebuild, because its applied slot stands still.

`status` still shows the replica as `rebuilding` until the copy is installed, so the operator's procedures count it as a lost disk.

If the copy does not fit and no majority has passed the replica, its group may need it to get there. It then executes from its log instead of waiting.

**Cost.** While the copy runs, the group has one copy of its older data less. A replica that is not redundant, or whose disk is smaller than the live data, still needs space or fewer keys.

A copy that has resolved less than the store is not installed. By the code, that cannot repeat throughout another group's outage: the next node takes its resolved slot from the store, and asks only peers that have reached it.

**Runs.** 10,400 simulator seeds with 6,995 discards and 4,458 stores that skipped slots had no failure. With real processes on a tmpfs of 300 MiB and a store of 171 MiB, the replica discarded its store, was killed
during the copy, and became ready with equal checksums. Without the fix it had copied nothing after 100 s.

**Tests.** `outagetest.TestSnapshotReplacesAStoreOfOverHalfTheDiskThroughAPowerLoss`, `outagetest.TestReplicaReportsASnapshotThatDoesNotFitUntilKeysAreDeleted`,
`simulation.TestGroupRecoversFromPowerLossWhileAStoreIsDiscarded`, `simulation.TestMajorityWithoutSpaceForASnapshotDiscardsItsStoresInTurn`, `seedtest.TestSeedsThatDiscardStores`,
`catchup.TestSnapshotThatDoesNotFitHoldsExecutionOnlyBehindAMajority`, and those in `storage/snapshot_space_test.go`.
