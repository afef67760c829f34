# A late write replaced the manifest of a finished backup

**Found by** a model-run test of backups.

**Symptom.** A PUT that had timed out reached the storage after a backup on two hosts had ended, and made it unrestorable. A reading of the code showed that two backups to one empty S3 location could both exit with 0.

**Cause.** The progress and the result of a group were one object, and `manifest.json` was written without a condition.

**Fix.** The result has a name of its own, which prevails. Before a command writes it or `manifest.json`, it claims the location; see [the design](../backup-completeness.md).

**Cost.** Up to two more files for each group.

**Test.** `backup.TestLateWriteOfProgressLeavesAGroupFinished`, `TestSlowerOfTwoBackupsToOneLocationFails`, `TestBackupIsNotPublishedWhileAnotherHasClaimedItsLocation`.
