# A resumed import overwrote an update of a key that it had written

**Found by** a model-run test of import. [Two fixes](import_slow_link_checkpoint_lag.md) cut the interval from 28 s to about 1 s.

**Symptom.** An import is killed, a client updates a key of its last second, and the resumed import writes the record again. With 10 nodes and 60,000 records, two runs overwrote 20,179 and 40,516 updates.

**Cause.** The checkpoint and the cluster cannot be written atomically, so the outcome of the batches in flight was unknown.

**Fix.** From version 6, each transaction also sets a receipt: a system row with the numbers of its records, and the checksum of the input up to the last. A row is reused once the stored checkpoint has passed its records,
and the checkpoint holds the count of rows before any is written. A resumed import overwrites the [fences](../import-fence.md), reads the receipts and skips those records. Four runs of the same case overwrote nothing.

A running import had the same mistake: it sent a batch again after revoking it or after the expiry of its ID, although it might have applied. It now reads the receipt first.

A model-run test of this fix resumed with changed input. That was refused, but only at the end of a receipt, after the checkpoint had passed 1,022 records with the changed checksum, so the original input was refused too. Changed records without a receipt
could also be written before the refusal. A resumption now reads and checks the input up to the last receipt before it writes anything, and holds the records without one in memory, as the earlier run did.

Receipts are missing before version 6, and go with a removed group. A resumption is then refused without `--allow-rewrite`, unless the earlier run wrote nothing after its checkpoint.
`backup.TestImportResumesACheckpointWithoutReceiptsOnlyWithAllowRewrite` shows the refusal and the flag.

**What remains (open).** In those two cases a running import still repeats a batch that it has revoked or that has expired. Failing instead would end every import on a slow link, which needs the revocation.

| Option, compared by argument | Why not |
| --- | --- |
| Skip a key that was written after the checkpoint | The writer may be an earlier record of the same input, so the later record would be lost. |
| Compare values and versions | An absent key may be unwritten, or an item that a trade has moved. |
| Log each batch's request ID, and repeat it | It takes an fsync for each batch, and an ID expires after one request window. |
| Keep the progress in the fence row | Each batch would change the version that the next one tests, so a group would take one batch per round trip. |

**Cost.** About a byte per record, and one more transaction at the end. An abandoned import leaves the receipts of its last seconds for good. In alternating runs of 200,000 records into one growing cluster, on three busy cores:

| | Without receipts | With receipts |
| --- | --- | --- |
| Duration, s | 4.0, 4.2, 4.3 | 4.4, 5.1, 5.2 |
| Servers' CPU, s | 7.4, 8.8, 9.9 | 8.2, 11.2, 10.7 |

A key that the import has not reached is overwritten by design.

**Tests.** `importer/resumption_test.go`. Its model of killed loads fails without the skipping, the overwriting of the fences, the rule for reusing a row, or the read after an expiry.
`TestRunningLoadRepeatsNoAppliedBatchBeforeVersion6` is expected to fail.
