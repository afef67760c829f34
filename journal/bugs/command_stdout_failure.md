# A committed write looked like an error if stdout failed

**Found by** an independent, model-run test of import and the command line.

**Symptom.** The command exited 1 on a full disk, or ended by SIGPIPE, with no sign of the commit.

**Cause.** The error of printing replaced the outcome.

**Fix.** The command ignores SIGPIPE, says that the transaction committed, and exits 4 with the request ID, whose repetition prints the
result. Exit code 0 would hide the missing output from a script that reads it.

**Test.** `TestWriteAppliesOnceDespiteAnEmptyRequestIDOrAClosedOutput` in `cmd/forestamp`.
