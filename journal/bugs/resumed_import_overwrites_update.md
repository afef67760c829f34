# A resumed import overwrites an update of a key that it had written (open)

**Found by** a model-run test of import. [Two fixes](import_slow_link_checkpoint_lag.md) cut the interval from 28 s to about 1 s.

**Symptom.** An import is killed, a client updates a key of its last second, and the resumed import writes the record again.

**Cause.** The checkpoint and the cluster cannot be written atomically, so the outcome of the batches in flight is unknown.

**Why it stays.** These options were compared by argument, and none was built.

| Option | Why not |
| --- | --- |
| Skip a key that was written after the checkpoint | The writer may be an earlier record of the same input, so the later record would be lost. |
| Skip it only if its value is that of no earlier record | An update can restore such a value, and the input may be a pipe that cannot be read again. |
| Repeat the request IDs | The bounds of the batches depend on timing, and an ID expires after one request window. |
| A receipt row for each batch | It would work, but needs a new kind of system row, in each batch's transaction, and its deletion after an abandoned import. |

Receipts would protect only the keys that the first run has reached. Any other is overwritten by design, so clients should not write an import's keys before it has ended.

**Test.** `importer.TestResumedLoadKeepsAnUpdateOfALoadedKey`, expected to fail.
