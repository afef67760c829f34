# A backup succeeded although its first parts were deleted

**Found by** a model-run test of the fixes for complete backups.

**Symptom.** A slow `backup LOCATION/bases/NAME` in S3 was overtaken by another base. `--retain` deleted its parts, and it exited with 0.

**Cause.** The command wrote its manifest from memory, and assumed that its files still existed.

**Fix.** The listing that precedes the manifest must have every part. That covers any deleter, such as a bucket's rule. Pruning still deletes such a base:
a newer one serves the retained period, so it would be deleted as soon as it was finished.

**Cost.** None; the listing was already read.

**Test.** `backup.TestBackupIsNotPublishedIfAPartHasBeenDeleted`.
