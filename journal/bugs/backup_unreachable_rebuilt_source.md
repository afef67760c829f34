# A backup kept the rows of a source that was quarantined, rebuilt and then down

**Found by** an independent, model-run test of backup and restore.

**Symptom.** A backup was interrupted after a part from a corrupt replica, which was then quarantined, rebuilt and killed. The resumed backup
and its restore exited 0, with a balance of 9000000 instead of 1000000.

**Cause.** The fix of [backup_rebuilt_source](backup_rebuilt_source.md) needs the source's own answer, and its peers forgot the mismatch after the rebuild.

**Fix.** Each replica keeps, in `SCRUB` and in its status, the last slot at which a majority contradicted each replica of its group. The parts
of a source that does not answer are discarded if their store is not newer than that slot. Distrusting every such source would need no change
of the server, but any crash would then repeat a group's copy, or fail a backup whose group had finished. The cost is one optional member
in each of the two formats. A replica that learned of the mismatch must be among those that answer.

**Test.** `backup.TestBackupDiscardsAFinishedGroupOfAStoppedSourceOnlyIfThatStoreWasContradicted`, `scrub.TestContradictedReplicaStaysRecordedAfterItsMismatchEnds`.
