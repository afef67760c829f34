# A backup of all existing groups could not be restored after a removal

**Found by** a model-run test of backups.

**Symptom.** With groups 0 and 2 left, both `backup --groups` commands exited with 0, and the restore waited for group 1.

**Cause.** A backup and a restore were complete when they had every group ID.

**Fix.** They are complete when they have every shard. That also makes such backups of the previous release restorable. A later `restore` of only empty groups succeeds and changes nothing.

**Cost.** A field in the restore's state; see [the design](../backup-completeness.md).

**Test.** `backup.TestRestoreNeedsNoGroupThatWasRemoved`.
