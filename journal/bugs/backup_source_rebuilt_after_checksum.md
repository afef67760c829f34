# A backup kept the rows of a source that `checksum` had named, once it was rebuilt and down

**Found by** an independent, model-run test of backup and restore.

**Symptom.** As in [backup_unreachable_rebuilt_source](backup_unreachable_rebuilt_source.md), but `checksum` named the corrupt source before
the scrubber did. Backup and restore exited 0, with a balance of 9000000 instead of 1000000.

**Cause.** A source that did not answer was trusted unless its peers had evidence against it, and `checksum` records none.

**Fix.** When a group finishes, each source must itself confirm that it has the same store. If one does not answer four probes, and some replica
holds the cut, the group is copied again. The cost is a second copy of a group whose source stays down. Without a cut, only the peers' record
remains: see [backup_finished_source_rebuilt](backup_finished_source_rebuilt.md).
[A later fix](backup_discards_complete_copy.md) compares the parts with another replica first.

**Test.** `backup.TestBackupDiscardsPartsOfASourceThatCannotConfirmItsStore`.
