# A failed import hid the pending requests of an import from a pipe

**Found by** an independent, model-run test of import.

**Symptom.** An import from a pipe was killed while its node was paused, an import of a zstd file was refused, and the first was repeated
and exited 0. When the node continued, 23,552 of 150,000 keys returned to their earlier records.

**Cause.** The fix of [import_pipe_late_batch](import_pipe_late_batch.md) moved the abandoned IDs into the next import's own checkpoint
at its start, but revoked them only once its input was open. No other import saw them if that one failed or waited in between.

**Fix.** Nothing is moved. Each import revokes the IDs where they are, just before it writes, and only then deletes the temporary
checkpoint. The owner holds an exclusive `flock` on its directory and a revoking import a shared one, so concurrent imports all revoke.

**Test.** `importer.TestAbandonedRequestsRemainVisibleUntilTheyAreRevoked`.
