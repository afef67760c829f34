# Reads and large calls together could refuse all small writes

**Found by** a model's [review of the API's pools](../api-pools.md).

**Symptom.** In a test of the pools, reads and large calls left no memory for a small write, on the node or within the share of their connection. A read of over 40 keys that waited for memory
also held back the writes behind it on its stream. One HTTP/2 connection could take all memory for results.

**Cause.** Each class had its own limit of 3/4, and nothing bounded their sum. Only small reads gave way to the writes of their stream. HTTP requests used the node's pools directly.

**Fix.** The two classes share 7/8 of the pool, and of each connection's share. All reads give way to a stream's writes. An HTTP/2 connection has the shares of a gRPC connection; one of HTTP/1 has only one request.

**Cost.** On a stream with a write in the last 5 s, a large read without memory is refused instead of waiting.

**Still open.** Four clients that read slowly [can hold the pool for results](paused_readers_fill_pool.md).

**Tests.** In `api`, `TestReadsAndLargeCallsTogetherLeaveMemoryForSmallWrites`, `TestUnansweredLargeReadsDelayNoWrite` and `TestRequestsOfAnHTTP2ConnectionShareItsPartOfThePools`.
