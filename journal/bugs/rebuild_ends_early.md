# The effects of an attempt could end on one replica

Random seeds and an independent, model-run test found two ways, both in the simulator only. After either, one more lost disk lost an acknowledged write.

**A rebuild ended too early.** Its target is the highest slot that any store has durably resolved. That was only in memory, and a replica added its
own only once it was trusted, so after a restart of all replicas the target was 0. A replica now includes its store's slot from its construction on.
The states include a majority with no lost write, which intersects the majority that had resolved the slot.

**A snapshot lowered the resolved slot.** The slots were compared when the copy began, but the receiver keeps resolving attempts and announcing them.
`Store.InstallSnapshot` now discards a copy that has a pending attempt at or below the store's resolved slot. The cost is a second copy in that case.

**Tests.** `ordering.TestRebuildTargetSurvivesARestartOfAllReplicas` and
`storage.TestSnapshotNeverLowersTheResolvedSlot`.
