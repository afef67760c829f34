# A flipped bit in the point index or the write buffer was served

**Found by** a model-run design review, in tests of the packages. A reading of the code found the case of the row cache.

**Symptom.** Of the 64 bits of one slot of the point index, 25 made its key absent, and one returned the previous version. Scrubbing and backups read the ordered index, so neither would notice.
In the write buffer a balance of 100 became 900, and was flushed with a valid checksum. A shrinking row cache gave a damaged row a new checksum.

**Cause.** Only the row cache had checksums, and `shrinkSegments` did not test them.

**Fix.**

| memory | check | on a mismatch |
| --- | --- | --- |
| Slot of the point index | A parity bit in a separate array, tested at each probe, resize and checkpoint | The node exits |
| Its Bloom filter, and that of changed keys | A parity bit per block, read only if exactly one of a key's bits is missing | The key may exist |
| Row of the write buffer | Checksums of the key and of the value, tested by reads, scans and the flush | The node exits |
| That buffer's hash index and scan chains | A parity bit in each word | The node exits |
| That buffer's filter, and the filter of results | A parity bit in each element | The key may exist |

Nothing is written or answered after a fatal mismatch, so a restart loads the last checkpoint and executes the vote log again.

The review proposed to take the parity bit from a slot's fingerprint. That would have doubled the false positives, and changed the keys of the persisted filter, so that an upgrade and a rollback
would each rebuild the index. The separate array changes no file, and takes a 64th more memory.

**Cost.** `BenchmarkTrades -duration 10s -rate 20000`, alternately, on a host with a load average of 160: 22.8, 27.4, 24.6 and 25.1 µs of storage CPU time per trade before; 26.1, 25.8, 27.6 and 26.0 after.
The new checks have 6.4% of a profile, which includes cache misses that the old code had too. A buffered row has 4 more bytes.

**Limits.** Two flips under one parity bit pass, and so does any flip in the execution's overlay, the deferred attempts, a copy buffer or the Go heap. The manual therefore requires ECC memory.

**Tests.** `index.TestFlippedBitOfASlotIsReportedOrChangesNoLookup` and the others in `parity_test.go`, `cache.TestFlippedBitOfTheWriteBufferIsReportedOrChangesNothing` and the others in `corruption_test.go`,
and `storage.TestFlippedBitOfTheWriteBufferIsFatalAndReachesNoFile`.
