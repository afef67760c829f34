# A replica that waited for the space for a snapshot erased nothing

**Found by.** An independent, model-run test of rebuilds on full disks. A value whose deletion the replica had applied outlived `erasure_bound_s` in its slot records and vote log.

**Cause.** That of [a quarantine](quarantine_skips_erasure.md): erasure measures time in applied slots, the vote log rotates only in a write, and this replica does neither.

**Fix.** When a snapshot does not fit, or the store is [blocked](full_replica_ignores_deletions.md), and the highest redundant slot is a sixteenth of the bound ahead of the store, the node [discards the store](snapshot_without_space.md)
at that slot. It then appends a chunk that truncates the log, and repeats both steps at the same distance. The result is that of a replica that applied the slot and then discarded its store,
so the same argument holds: a majority that ranks above it has durably resolved the slot.

Skipping slots and keeping the rows, as a quarantine does, was rejected. It needs space for flushes and rewrites, and the rows would keep the values whose deletion the replica has not applied.

**Cost.** A replica that is 45 hours behind by default loses its outdated store even though that does not make the snapshot fit.

**Runs.** 1,500 simulator seeds with 796 such discards had no failure.

**Tests.** `outagetest.TestReplicaThatWaitsForTheSpaceForASnapshotErasesDeletedValues`, `storage.TestStoreIsDiscardedForErasureOnlyAtARedundantSlotThatIsFarAhead`, `seedtest.TestSeedsThatDiscardStores`.
