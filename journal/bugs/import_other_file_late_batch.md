# Batches of an ended import overwrote a later import of another file

**Found by** an independent, model-run test of import.

**Symptom.** An import ended with SIGHUP while its node was paused, and an import of another file with the same keys exited 0. When the
node continued, 4,096 to 28,672 of 100,000 keys returned to the first file's values.

**Cause.** Only a command with the same checkpoint path found the pending request IDs of a named checkpoint.

**Fix.** Every import keeps the temporary checkpoint of [import_pipe_late_batch](import_pipe_late_batch.md), as a copy if it has a named
one. A link would not do, because an operator who abandons a file may delete its checkpoint. The cost is a second synced write, in
parallel with the first. Without a writable `TMPDIR` the import runs without the copy, and an import on another host cannot know the IDs.

**Test.** `importer.TestImportRevokesThePendingRequestsOfAnEndedImportOfAnotherFile`.
