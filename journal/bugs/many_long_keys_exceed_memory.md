# Many long keys still exceeded the memory budget

**Found by** an independent, model-run test of the [first fix](long_keys_exceed_memory.md), in 2 of 2 runs.

**Symptom.** After an import of 480,000 keys of 4,000 bytes with a common prefix, 32 scanning clients took a node to 1,647 and 1,692 MiB of a budget of 1,024.

**Cause.** In a profiled run that peaked at 1,555 MiB, the live heap had 126 MiB, of which 64 were the index of a table that was being written.
The scans added 610 MiB, while the Go runtime held about 415 MiB in all. Each key filled a data block, so a table's index was as large as its data, and a flush wrote tables of 127 MB with a top-level index
of about 7 MB. Each of 32 read workers holds one such index per sublevel, outside the heap and whether or not the block cache has evicted it.

**Fix.**

- A data block ends only when it holds 4.5 KiB, so up to 17 of the longest keys share it and one index entry.
- A flush ends a table when its top-level index reaches about 256 KiB. Pebble already ends a compaction's table by its uncompressed index, which bounds the top level at about 8 MiB.
- The top-level indexes that an iterator can hold are measured twice a second. Concurrent reads hold at most the block cache's size of them, but two are always admitted.

With all three, the peak was 916 MiB for 480,000 keys and 920 MiB for 720,000 (one run each). The import set both peaks. The changes were not measured separately.

**Cost.** Beside such keys, a scan can wait for two others. With ordinary keys, three alternating runs of `BenchmarkTrades` (150,000 accounts, 20,000 trades/s, 12 s) on a loaded host gave:

| | Before | After |
| --- | --- | --- |
| CPU µs per trade | 20.3, 21.5, 24.0 | 20.7, 22.2, 24.4 |
| µs per scan | 42, 77, 52 | 47, 51, 42 |

**Not covered.** Pebble reports no index size for a virtual table, which the shrinker leaves on a nearly full disk. One that was already virtual at the start does not count toward the limit on reads.

**Tests.** `TestLongKeysShareDataBlocks`, `TestFlushBoundsTheTopLevelIndexOfEachTable`, `TestReadsWaitForTheMemoryOfTopLevelIndexes` and `TestIteratorLimiterAdmitsTwoOversizedReads` in `storage`.
