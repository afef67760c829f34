# Batches of an interrupted import from a pipe overwrote the repeated one

**Found by** a reading of the code, and then reproduced on real processes.

**Symptom.** As in [import_late_batch](import_late_batch.md), with `import -` and no `--checkpoint`: 31,744 of 100,000 keys returned to
their earlier records after the repeated import had exited 0.

**Cause.** Without a checkpoint file, the request IDs of the unanswered batches ended with the process.

**Fix.** Such an import keeps a checkpoint in a temporary directory of its own, and deletes it unless a batch is unanswered. Every import
first takes over the IDs in the unlocked ones of its user and cluster, and revokes them. It never resumes from one, because nothing says
that its input is the same. The cost is that a pipe needs a writable `TMPDIR` or `--checkpoint`, and has the synced write before each batch.

As with any checkpoint, an import on another host cannot know those IDs. IDs that expire after a few seconds would cover that, but every
import would have to wait that long at its start, and a batch on a slow link would never commit.

**Test.** `importer.TestImportTakesOverThePendingRequestsOfEndedImportsFromPipes`.
