# A backup keeps a finished group whose source is rebuilt and then down

**Found by** reading the code for [backup_source_rebuilt_after_checksum](backup_source_rebuilt_after_checksum.md), and shown with mock replicas.
In one run on real processes, backup and restore exited 0 with a balance of 9000000 instead of 1000000.

**Symptom.** A group finishes and releases its cut. Its source is rebuilt without a finding of the scrubber, and is down when the backup ends.
The backup exits 0 with the rows of the replaced store.

**Cause.** The command cannot distinguish that source from one that has only crashed, and cannot copy the group again.

**Options considered:**

- Failing until every source answers lets the crash of one node fail a backup that is complete and correct.
- Keeping all cuts until the end holds every group's disk space for as long as the slowest group needs. It was built, and restored the
  correct balance in that case, but the documentation promises that a cut is released when its group is copied.
- Peers could report each replica's last `StoreFirstSlot`. Only the leader of a scrub round learns it, every 15 s, so a rebuilt replica would have to announce it.

**Fix.** None of those. [A second replica verifies each shard](../backup-verification.md), so the later state of the source does not matter.

**Test.** `backup.TestBackupHoldsNoWrongValueOfASourceThatIsRebuiltAndStopped`.
