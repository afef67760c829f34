# Reads with many scans beside a `deletePrefix` stall their group

**Fixed.** **Found by** a model-run test of reads with real processes. Eight clients repeated a read of 1,000 scans with `limit: 1` while another removed and rewrote 10,000 keys of that partition.
Nodes reached 1,717 MiB, and none committed an unrelated put for up to 30 s.

**Cause.** A read outside the log copied and sorted the unapplied writes in the range of each scan, all in one step, and was charged for none of that. Thousands of reads of one scan could do the same when the write that they awaited resolved.

**Fix.** The scans of a read take slices of one sorted copy per partition. Other reads share a copy of 32 rows or more until the partition or the store is next written, and the read that makes one is charged for it.
The same case then peaked at 475 MiB, with a longest gap of 0.2 s, in one run.

**Related.** A snapshot read has no allowance, so its coordinator may get 8 MiB from each group. It no longer decodes their rows once the sum is over the limit, but still holds all the reports until the last has arrived.

**Tests.** `execution.TestScansOfLocalReadsShareTheWrittenRows` and `txn.TestOversizedLocalReadDecodesNoRows`.
