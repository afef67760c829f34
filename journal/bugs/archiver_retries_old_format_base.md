# An archiver retried an unfinished base of format 3 forever

**Found by** a model-run test of the [fix for very many shards](backup_many_shards.md), which caused it.

**Symptom.** With over 65,536 shards, an archiver that inherited an unfinished base from the fifth release never took a base.

**Cause.** A backup resumed only the format that it would choose for a new one, and took any other for another backup.

**Fix.** It resumes formats 3 and 4, and writes all groups in the format that it has found.

**Test.** `backup.TestResumedBackupOfVeryManyShardsKeepsFormat3`.
