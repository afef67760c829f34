# `archive status` showed a gap before a new base, and omitted a misplaced one

**Found by** a failure in CI, and by a model-run test of the commands.

**Symptom.** For up to 2 s a new base was a range of its own. A backup in `bases/2027/01/10` was neither listed nor reported.

**Cause.** A base can be complete before the changes up to it are stored. A directory without a manifest counted as a base that has just begun.

**Fix.** A base beyond the end of the changes is named as not yet reached. A backup up to three levels too deep gets a warning.

**Cost.** None.

**Test.** `archive.TestBaseAheadOfTheChangesIsNoSeparateRange`, `TestBaseInASubdirectoryIsReported`.
