# An import missed the batches of an interrupted one that had not exited yet

**Found by** an independent, model-run test of import, in 3 of 3 runs. A job that piped a file into `import` got SIGTERM while its node was paused. Its shell
exited at once, and the job was repeated through another region. When the node continued, about 30,000 of 100,000 keys returned to an earlier record's value.

**Cause.** The interrupted import kept the lock of its temporary checkpoint while it waited for its attempts, for about 4 s. The next one took it for a
running import, and revoked none of its IDs.

**Fix.** An import releases that lock as soon as it is interrupted or a batch has failed. It sends no batch whose ID it saved later than that.

**Tests.** `importer.TestInterruptedImportIsRevokedWhileItWaitsForItsAttempts` and `TestBatchWhoseIDIsSavedAfterTheInterruptionIsNotSent`.
