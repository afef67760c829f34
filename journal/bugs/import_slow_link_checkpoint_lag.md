# On a slow link, a resumed import rewrote half a minute of records

**Found by** an independent, model-run test of import.

**Symptom.** An import over 10 Mbit/s was killed at 70%, with its checkpoint at 12 to 16%. The resumed one overwrote 108 to 115 of a
client's 140 updates, up to 28 s old.

**Cause.** The bound of [import_checkpoint_lag](import_checkpoint_lag.md) applied before a queue of 256 batches for each group. An early
batch that failed waited again behind all of them.

**Fix.** The window admits the oldest request first, and starts none over 2 s after the first attempt of an unfinished one. In two runs of the
same test, at most 1 update was overwritten, 0.2 s old. [import_slow_link_stalls](import_slow_link_stalls.md) has the cost of both changes.

**Test.** `importer.TestQueuedBatchesDoNotCommitLongAfterARefusedOne`.

[Receipts](resumed_import_overwrites_update.md) later removed the last second.
