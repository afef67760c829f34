# An archiver that started on a full disk never pruned

**Found by** a model-run test of backups.

**Symptom.** It deleted nothing and stored nothing, although `--retain` permitted deleting most bases.

**Cause.** Pruning was a part of the maintenance of the bases, which begins after the first stored segment.

**Fix.** Pruning has its own loop from the start. It and a base no longer wait for each other.

**Cost.** With `--retain`, the archive is listed twice as often.

**Test.** `archive.TestArchiverPrunesBeforeItHasStoredAnything`.
