# Small calls of a distant client hide its stalled stream (open)

**Found by** an independent, model-run test of [the previous fix](bug-concurrent_reads_close_healthy_connections.md), in 3 of 3 runs. Two clients with a round trip of 70 ms stopped reading their streams, and made a
small call every 20 ms. Another client's large reads were `OVERLOADED` for about 19 s.

**Cause, from the code.** A socket with unacknowledged data counts as busy, and these always have some.

**What was tried.** [Ignoring that data](bug-active_connection_keeps_unread_replies.md) passes this case, but that version also closed healthy connections.

**Test.** `server.TestConnectionLimiterClosesAStalledConnectionWithSmallResponsesInTransit` is expected to fail.
