# A peer with a stalled disk kept a rebuild from starting

**Found by** the [availability seeds](../availability-seeds.md). An empty replica requested no snapshot while any peer's disk was stalled.

**Cause.** A snapshot follows once every peer that is heard has answered that the records are deleted. The stalled peer sent heartbeats, but no answer.

**Fix.** If another peer has deleted the records, one that answers nothing for a minute counts as having deleted them too.

The same mistake stopped a group in 1 of 4,451 seeds. A replica that had missed slots asked only the stalled store for them, although the vote log of the third replica had them too.
It now reads that log once every store with the records has been silent for 2 s.

**Cost.** If the only peer with the records takes over a minute for one part of an answer, the replica copies a snapshot.

**Tests.** `simulation.TestRebuildCopiesASnapshotWhileThePeerWithTheOldestRecordsHasAStalledDisk`, `TestRecordsComeFromAVoteLogWhileTheOnlyStoreWithThemIsStalled`.
