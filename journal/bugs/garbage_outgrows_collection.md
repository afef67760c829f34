# Garbage kept growing with uncached data

**Found by** a run of `storagebench` at 30,000 trades/s, whose store reached 2.2 times its live data in 200 s, and 2.7 in longer runs.

**Cause.** A collection scanned all keys on one goroutine, which mostly waited for the disk. A pass took up to 82 s and grew with the keys, and it freed only half of the garbage above the limit.

**Fix.** A collection frees the whole excess, and scans and copies four key ranges at once while the garbage is far above its limit. The same runs level off at 1.8 to 2.0. [The journal](../collection-lanes.md) has the trace and the cost.

**Tests.** `storage.TestLanesWaitForTheDiskConcurrentlyAndYieldToAFlush` and `storage.TestLateCollectionFreesAllGarbageAboveTheLimit`.
