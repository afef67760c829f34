**Fix.** The first check that finds a reply stalled records how many bytes the socket has accepted. The rules for an idle or empty socket then apply as soon as
the peer has acknowledged those, whatever was written later. Unsent data, or a gap in the checks, starts that anew. A first idea, to ignore a few unacknowledged bytes,
cannot tell a small reply from the end of the stalled one, whose window update is still to come.

Time until another client's read of 4 MiB succeeded, from 2.5 s after the two stalled clients started. A TUN device delayed their packets, on a loaded host.

| Round trip | Before | After |
| --- | --- | --- |
| 70 ms, three runs | 7.5, 7.4, 7.5 s | 0.52, 0.24, 0.16 s |
| 600 ms, one run | 6.6 s | 1.4 s |

100 healthy connections with three reads of 100 KB each lost none, before or after: twice at 600 ms and once at 300 ms.

**Cost.** One more system call per check of a stalled connection. Small calls also no longer protect a healthy reader [behind a proxy](distant_reader_loses_connection.md).

**Tests.** `listener.TestConnectionLimiterClosesAStalledConnectionWithSmallResponsesInTransit`, `TestSmallRepliesInTransitHideNoStall`.
