# A leftover temporary manifest blocked the resumption

**Found by** an independent, model-run test of backup and restore.

**Symptom.** After a crash while `manifest.json` was written, the same command refused the directory.

**Cause.** `manifest.json.tmp` counted as a foreign file.

**Fix.** It counts as a file of an unfinished backup.

**Test.** `backup.TestBackupResumesAfterACrashBeforeTheManifestIsRenamed`.
