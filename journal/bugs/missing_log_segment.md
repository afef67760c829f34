# A missing vote log segment went unnoticed

**Found by.** An independent, model-run test of storage.

**Symptom.** After a crash and the removal of the newest segment, a one-region node served without acknowledged commits.

**Cause.** Recovery took the highest sequence number in the remaining files for the end of the log.

**Fix.** `INVENTORY` lists each segment and its size before its first use, and the last sequence number at each flush. Deleting a segment leaves an empty marker, because rewriting the inventory would need space on a full disk.

**Tests.** In `internal/server/storage`: `TestLossOrDamageOfAnyFileIsReportedOrHarmless`, `TestOlderCopyOfOneDirectoryPreventsTheStart`, `TestRemovalOfLogSegmentsSurvivesCrashAtEveryWrite`.
