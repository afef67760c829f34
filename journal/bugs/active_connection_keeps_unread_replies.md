# Other calls on a connection hid its stalled stream

**Found by** an independent, model-run test of [the eviction of stalled readers](paused_readers_fill_pool.md). Two clients stopped reading their
streams and called `GetNode` every 200 ms on the same connections. Another client's reads of 940 KB were `OVERLOADED` for the 9 s observed.

**Cause.** Progress was measured per socket, but HTTP/2 flow control stops a single stream.

**Fix.** Progress is measured per RPC or HTTP response, in pieces of 32 KiB. One without progress for 500 ms is stalled, unless its socket both has
unsent data and is transmitting. On such a socket the link is the bottleneck, and the kernel accepts writes in bursts that can be seconds apart.
A check that is over 100 ms late closes nothing, because sockets drain during a pause of the node.

**Cost.** One small allocation and one lock per 32 KiB of a long gRPC reply, which was not measured. A stalled stream stays hidden while other streams
saturate the link of its connection, until its transfer timeout.
This rule closed healthy connections, and [was narrowed](concurrent_reads_close_healthy_connections.md).

**Tests.** `TestConnectionLimiterClosesOnlyListedConnectionsWithoutABusyLink`, `api.TestReplyThatMakesProgressIsNotStalled`.
