# Two paused clients can fill a pool of the API (open)

**Found by** a model, as the remainder of [the fix for one paused client](bug-paused_reader_fills_call_pool.md).

**Symptom.** Two connections each leave half of the pool for results unread. Another client's read of 128 KiB is `OVERLOADED` at its timeout.
That lasts until the node closes them, after 5 s plus 5 s per MiB of their oldest unread message.

**Cause.** A connection's share is a fixed part of a pool, and gRPC frees a queued message only when it is read or its connection closes.

**Fix.** None. Smaller shares only raise the number of connections that it takes, and lower the throughput of one. Closing a connection sooner
while others wait would turn a short pause of its client into unknown outcomes. Neither was built.

**Test.** `TestTwoPausedClientsLeaveMemoryForLargeResults`, expected to fail.
