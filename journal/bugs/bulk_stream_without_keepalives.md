# A bulk stream was silent while its message waited for memory

**Found by** an independent, model-run reading of the code. In a test, such a stream received nothing for 20 s.

**Cause.** Keepalives covered only the wait for the memory of calls. The wait for that of a large message has no bound on a bulk stream, and the node reads no ping meanwhile.

**Fix.** Keepalives cover both waits. That costs one short goroutine per message that exceeds the stream window.

**Test.** `api.TestBulkStreamGetsKeepalivesWhileItsMessageWaitsForMemory`.
