# An import's checkpoint stopped advancing

**Found by** an independent, model-run test of import and the command line.

**Symptom.** After 15 s of input ordered by partition the checkpoint was at record 1, so the resumed import overwrote a client's update.

**Cause.** A partly filled batch waited for a number of further records, without a bound in time. A blocked pipe or a stalled group held the
checkpoint back likewise.

**Fix.** A timer sends the open batches and saves the checkpoint every 500 ms, and no batch is sent over 2 s after one that is still in
flight. The cost is that a stalled group stops the others sooner.

**Test.** `importer.TestCheckpointPassesPartlyFilledBatchesWhileTheSourceBlocks`, `TestOtherGroupsStayNearTheCheckpointOfAStalledGroup`.
