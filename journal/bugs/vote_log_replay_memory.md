# A restart after overwrites of compressible values exceeded the memory budget

A model-run search for the mistake behind [another bug](catch_up_decompression_memory.md) found it, and showed it on real processes. 36 clients overwrote four
constant values of 1 MB. All three nodes were killed once one had not flushed for 4.5 s, or after 25 s, and were started again with the default budget of 1,024 MiB.

| Three runs each, on a shared host | Writes, MB/s | Highest RSS after the restart, MiB | Ready after, s |
| --- | --- | --- | --- |
| Before | 347, 298, 261 | 1,704, 1,751, 1,504 | 13.8, 9.8, 12.1 |
| After | 354, 370, 314 | 414, 415, 426 | 1.4, 0.8, 1.5 |

**Cause.** A start holds the decoded batches of all slots since the last flush. Before its interval, a flush was due only by the size of the write buffer, in which an
overwrite takes no space, or by the compressed size of the records.

**Fix.** A flush is also due when the decoded size of the chunks logged since the last one reaches an eighth of the memory for storage, 64 MiB by default. At twice that, `Apply` waits for a flush.
Decoding one chunk at a time would not help, because the replica needs those batches to execute their slots again.

**Cost.** Such a load flushes several times per second. The runs show no loss of throughput, within their wide spread. Latency was not measured.

**Tests.** In `internal/server/storage`: `TestDecodedSizeOfTheLogIsBounded` and `TestLoggedBytesStartAFlushBeforeApplyWaits`.
