# An import into a healthy group failed during another group's outage

**Found by** an independent, model-run test of import.

**Symptom.** Group 1 had no majority, and an import of one of its keys was interrupted. An import of 100 keys of group 0 then exited 4 after 90 s.

**Cause.** With the fix of [import_other_file_late_batch](import_other_file_late_batch.md), every import revoked the abandoned requests of all groups before its first batch.

**Fix.** A batch waits only for the revocations of its own group, and other groups get none. Revoking those in the background would take the
window from the needed ones. The cost is that a temporary checkpoint remains until one import has written to all of its groups.

A named checkpoint whose copy cannot be written to `TMPDIR` now causes a warning. An error would break imports that work with earlier releases.

**Test.** `importer.TestImportRevokesOnlyTheAbandonedRequestsOfGroupsThatItWrites`, `importer.TestFailedCopyOfTheCheckpointIsReportedOnce`.
