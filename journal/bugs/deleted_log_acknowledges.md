# Nodes acknowledged commits into a deleted vote log

**Found by.** An independent, model-run test of storage.

**Symptom.** After `log/*.log` was deleted under all replicas, they acknowledged commits for about 100 s, which a restart lost.

**Cause.** A write and a sync of an unlinked file succeed.

**Fix.** After each sync the log checks that the segment's path still names its file, at the full size. That costs one `stat` per append; a periodic check alone would still acknowledge some commits. The other files are checked every second.

**Tests.** In `internal/server/storage`: `TestAppendFailsIfTheNextStartWouldNotFindIt`, `TestDeletionOfAFileOfAnOpenStorageIsFatal`.
