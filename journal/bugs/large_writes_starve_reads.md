# Large writes that waited for memory made others' large reads fail

**Found by** an independent, model-run test of [the bound on memory](../memory-bound.md), which had introduced it.

**Symptom.** While 24 clients queued puts of 20 KB, another with one call in flight lost 4% to 13% of its reads of 100 keys to `OVERLOADED`.

**Cause.** A large read on a stream with a recent write no longer waits for memory, because it would hold back the next write. It shared its pool with large writes, and a semaphore admits nothing while others wait.

**Fix.** Large writes queue for seven eighths of that pool, so the rest has no queue unless reads fill it.

**Cost.** An eighth fewer large writes are in flight in an overload.

**Test.** `api.TestLargeWritesThatWaitLeaveMemoryForLargeReads`.
