# One paused client stopped all transactions of a node

Found by an independent, model-run test of the clients. A Go client with 300 reads of 1,000 keys in flight got SIGSTOP. Another client's
small puts then waited for up to 6 s, until the node closed that connection, and were `OVERLOADED`.

**Cause.** A call holds its memory until its reply is sent, and one connection could take all of a pool. Also, the later batches of a message
did not count the time that its earlier ones had waited.

**Fix.** A gRPC connection takes at most 3/4 of the pool for calls, and half of each pool for results. Calls over 8 KiB take at most 3/4 of
the pool for calls, and one connection half of that. A batch counts the waits of the earlier batches of its message toward `timeoutMs`.
With half of the pool for calls, a burst of 10,000 trades on one connection no longer fitted (`TestBurstGetsNoRefusal`).

**Cost.** With the default budget one connection has 20.6 MiB of calls in flight instead of 27.5, of which 10.3 MiB are large calls, and
11 MiB of large results instead of 22. HTTP connections have no share. Two paused connections can still fill a pool until they are [closed](paused_readers_fill_pool.md),
but large calls cannot take the memory of small ones.

**Tests.** `TestPausedClientsLeaveMemoryForOthers`, `TestTimeoutIncludesTheWaitOfEarlierCallsOfTheMessage`.
