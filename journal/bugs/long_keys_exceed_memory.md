# Long keys with a common prefix exceeded the memory budget

**Found by** an independent, model-run test of the operator's tools, in 3 of 3 runs.

**Symptom.** With 120,000 keys of 4,000 bytes that differ only at their end, scans of other partitions took a node to 1,490 MiB of a budget of 1,024. A backup of half as many had not ended after 100 s.

**Cause.** Pebble's index blocks default to 4 KiB. Each such key filled one, so the top-level index, which every iterator loads whole, held all keys of its table.

**Fix.** An index block has 32 KiB, which is eight of the longest keys. The same run peaked at 942 MiB, and at 846 MiB with short keys (one run each).

**Cost.** A read of the ordered index that misses the cache loads 32 KiB of index instead of 4; its time was not measured. Tables of earlier releases keep their index until they are compacted.

**Test.** `storage.TestTopLevelIndexOfLongKeysWithACommonPrefixIsSmall`.
