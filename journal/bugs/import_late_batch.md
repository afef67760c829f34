# Batches of an interrupted import overwrote the resumed one

**Found by** an independent, model-run test of import and the command line.

**Symptom.** The endpoint was paused, and the import was interrupted and resumed through another region. When the node continued, about
30,000 of 100,000 keys returned to their earlier records.

**Cause.** The resumed run did not know the request IDs of the unanswered batches.

**Fix.** Each batch's ID and first key are in the checkpoint before it is sent; concurrent batches share one write of the file. The resumed
run first commits a write with false conditions under each of those IDs, after which the batch has either applied or gets `ID_REUSED`. The
cost is a synced write of the checkpoint before each batch. Waiting for the IDs to expire would take the whole request window, and a shorter
wait does not cover a request in a paused node's socket buffer. `restore` had no such bug: its keys are distinct, and the nodes refuse its
batches before the cluster opens.

**Test.** `importer.TestBatchOfACrashedLoadCannotApplyAfterTheResumedLoad`.
