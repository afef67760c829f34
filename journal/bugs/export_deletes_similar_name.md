# `export a` deleted a finished `a.tmp`

**Found by** a model-run test of the fixes for complete backups, as a lead.

**Symptom.** An export deleted the files with its name and `.tmp` or `.tmp.lock`. The checkpoints of `import`, `restore` and `checksum` did the same with `.tmp`.

**Cause.** Those were the names of the temporary files, and a file at such a name counted as the leftover of a crash.

**Fix.** In a user's directory the extensions are `.forestamp-tmp` and `.forestamp-lock`, and no output may have them. A random name was rejected, because every killed export would leave a large file.
Backups and archives control all names in their directories, and keep `.tmp`.

**Cost.** The `FILE.tmp` of a killed command of an earlier release is no longer deleted.

**Test.** `fileutil.TestWriteKeepsTheUsersFilesWithSimilarNames`.
