# A table with the contents of another passed its checksums

**Found by.** A model-run sweep of damaged data directories, for [differing values](differing_value_is_served.md).

**Symptom.** With the newest table replaced by the previous one of the same size, a read returned 200 for a value of 300. With tables of stored results, a result was absent, so a retry would apply twice.
A device that drops the write of a new table can cause that, by leaving it the blocks of a deleted one. Separately, one flipped bit in a table's version made Pebble panic.

**Cause.** Pebble's block checksums cover neither the file nor the offset, its manifest knows only a table's size, and the footer of this format has no checksum.

**Fix.** Each table gets a checksum of its name in unused bytes of its footer, when it is closed or ingested. Opening a table verifies that and the version, and a mismatch stops the node.
The identity is not synced, which would add an fsync per table to each flush. Zeros are accepted, so tables of earlier releases and those written just before a power loss are unprotected until they are compacted.

**Tests.** `storage.TestTableWithTheContentsOfAnEarlierOneIsReported`, `storage.TestDamagedFooterOfATableIsReportedOrHarmless`.
