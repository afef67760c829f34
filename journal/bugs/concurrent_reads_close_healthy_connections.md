# Concurrent reads closed the connections of healthy, distant clients

**Found by** an independent, model-run test of [the detection of stalled streams](active_connection_keeps_unread_replies.md). No release had it.
Four clients with a round trip of 140 ms and 100 concurrent reads of 100 KB each reconnected 6 to 10 times in 3 s.

**Cause.** RPCs share the HTTP/2 window of their connection in round-robin order. One could wait over 500 ms while the socket had no unsent data.

**Fix.** A connection is not stalled if, in the last 500 ms, it wrote a piece of any long reply, or completed a reply that had been queued for 100 ms.
A short reply that is sent at once does not count, since it shows that the stalled stream is not waiting for the connection's window.
Pieces have 8 KiB: with 32 KiB, two whole rounds of 16 KiB frames complete none. A socket with unacknowledged data no longer counts as drained.

**Cost.** Four times as many pieces per long reply, which was not measured. A stalled stream keeps its memory until its transfer timeout
if its connection keeps carrying long replies. Data in transit at every check [hid it too](distant_connection_keeps_unread_replies.md).

A later model-run test found healthy readers [still disconnected](distant_reader_loses_connection.md) at a round trip of 600 ms (6 of 6 rounds), and none at 140 to 300 ms.

**Tests.** `api.TestProgressOfAnotherRPCProtectsItsConnection`, `TestConnectionLimiterClosesOnlyListedConnectionsWithoutABusyLink`.
