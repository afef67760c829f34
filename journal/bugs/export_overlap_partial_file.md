# An export published the partial file of another

**Found by** a model-run test of backups.

**Symptom.** Of two overlapping exports to one path, the first exited with 0 while the file had 4,000 of 12,000 rows.

**Cause.** Both used `FILE.tmp` without a lock.

**Fix.** `fileutil.CreateFile` holds a lock, so the second fails at once, and checks again for the file before it renames. A unique temporary name with `link` was rejected: some mounted file systems lack links, and killed runs would accumulate files.

**Cost.** None.

**Test.** `fileutil.TestCreateFileNeitherReplacesAFileNorDisturbsAnotherWriter`.
