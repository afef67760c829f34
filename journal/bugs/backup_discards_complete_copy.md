# A backup deleted a correct copy during a rolling restart, and then failed

**Found by** an independent, model-run test of [the previous fix](backup_source_rebuilt_after_checksum.md), which caused it, in 2 of 2 runs. The command exited 1.

**Cause.** The parts of a source that did not answer were deleted before their replacement existed. If every replica then restarted, none held the cut.
The check for a holder of the cut also counted a quarantined replica, which exports nothing.

**Fix.** Each part of such a source is compared with the same shards of another replica's cut. If the rows are equal, the manifest names that replica
as the part's source, and the file stays. Only different rows discard the group. The sources are probed again after a failed comparison and every 30 s,
so one that returns with its store ends the wait. A second copy beside the first was not built: it needs twice the space, and an atomic exchange of many files.

A group is now complete only after that check. Before, a source that did not answer was trusted if no replica held the cut.

**Cost.** One optional member of a part, `end_shard`. If the source is down and no other replica serves the cut, the backup fails until the source returns.

**Tests.** `backup.TestBackupKeepsItsCopyIfTheSourceReturnsBeforeAnotherIsMade`, `TestAnotherReplicaConfirmsThePartsOfAnUnreachableSource`,
`TestUnconfirmedCopyIsKeptButUnfinishedUntilItsSourceReturns`.
