# Two paused clients could fill a pool of the API

**Found by** a model, as the remainder of [the fix for one paused client](paused_reader_fills_call_pool.md).

**Symptom.** Two connections each left half of the pool for results unread. Another client's read of 128 KiB was `OVERLOADED` at its timeout.
That lasted until the node closed them, after 5 s plus 5 s per MiB of their oldest unread message.

**Cause.** A connection's share is a fixed part of a pool, and a reply that is partly sent is freed only when it is read or its connection closes.
Smaller shares only raise the number of connections that it takes.

**Fix.** While a call or result waits for a pool itself, and not for its connection's share, the node closes the gRPC and HTTP connections that
have an unsent reply and on which the kernel has transmitted nothing for 500 ms. It keeps the one with the oldest reply. A single paused client
therefore loses nothing, and slow readers that seem stalled cannot close each other's connections forever.

One run each on a node with the default budget, with four HTTP clients that requested 7 MiB, and another that read 2 MiB with a timeout of 5 s:

| The four read at | Their responses | The other read |
| --- | --- | --- |
| 0, with 83e5266 | | `OVERLOADED` |
| 0 | | 0.27 s |
| 1 MB/s | complete | 3.2 s |
| 250 KB/s | complete | `OVERLOADED`, because readers that make progress keep their memory |

**Cost.** If several clients pause for over 500 ms during such a wait, the unanswered writes of all but one have an unknown outcome until they are retried.
So have those of a slow reader that takes its data in bursts over 500 ms apart, as it may behind a proxy with large buffers.

**Tests.** `TestTwoPausedClientsLeaveMemoryForLargeResults`, `TestManyPausedClientsLeaveMemoryForLargeResults`,
`TestPausedClientsKeepTheirConnectionsWhileNoOtherWaits`, `TestConnectionLimiterClosesOnlyListedConnectionsWithoutABusyLink`.
