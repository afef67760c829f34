# A client with a round trip of 600 ms lost its connection although it read (partly open)

**Found by** an independent, model-run test of [an earlier fix](concurrent_reads_close_healthy_connections.md).

**Cause.** After a node has sent a full HTTP/2 window, a reply makes no progress for one round trip. While others waited for memory, 500 ms of that counted as a stall.

**Fix.** A socket must have been idle for 500 ms plus the kernel's estimate of its round trip. An empty send queue replaces that condition only under a round trip of
250 ms, because the queue also empties just before a window update arrives. The rule closes no connection that the old one kept.

Rounds in which calls failed with a closed connection, on a link that delayed packets. Each connection made concurrent reads of 100 KB for 3 s.

| Round trip | Connections × reads | Before | After | Without any eviction |
| --- | --- | --- | --- | --- |
| 600 ms | 100 × 3 | 4 of 12 | 0 of 12 | 0 of 3 |
| 1 s | 100 × 3 | 1 of 3 | 0 of 3 | |
| 600 ms | 4 × 100 | 6 of 6 | 3 of 3 | 3 of 3 |
| 1 s | 4 × 100 | 3 of 3 | 3 of 3 | |

**Cost.** An eviction is one round trip later. Two clients at 600 ms that stopped reading still left memory for another (one run).

**Second cause.** The concurrent replies of a connection share its window, but the transfer timeout of each, 5 s plus 5 s per MiB, ran from its own start. That explains the last two rows.

**Second fix.** The timeout counts from the last progress of another RPC of the connection, unless a call waits for memory. At 600 ms with windows of 64 KiB, one connection with
20 reads of 100 KB got none of them before and all afterwards (one run each). The sum of the replies' timeouts was considered and not built: two such connections with 100 reads each could keep
the whole pool for results from others for 100 s.

**Still open,** while calls wait for memory.

- Behind a TCP proxy, the kernel measures only the round trip to the proxy. gRPC offers a handler no HTTP/2 ping with which to measure the rest.
- Concurrent replies have the timeout of one. With windows of 64 KiB, 4 × 100 reads fill the pool themselves, and even at 140 ms only 1 read succeeded before the second fix, and 3 after it.
  At 600 ms none did before, and 200 afterwards, once the closed connections had ended the waits (one run each; a first run afterwards was stopped at 100 s).

**Tests.** `listener.TestWaitOfOneRoundTripIsNoStall`; in `api`, `TestConcurrentRepliesMayOutlastTheTimeoutOfOne`, `TestSlowRepliesTimeOutIfAloneOrIfOthersWait` and
`TestConcurrentUnreadRepliesKeepTheTimeoutOfOne`. `TestDistantClientsThatReadKeepTheirConnectionsWhileOthersWait` shows the first open part as an expected failure.
