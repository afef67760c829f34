# Concurrent large puts over HTTP/2 blocked each other, and were refused as INVALID

Found by an independent, model-run test of the clients. Eight puts of 1 MiB on one connection stood still for 10 s, as did a small put after them.

**Cause.** One stream could fill the connection's window, which net/http returns only when a handler reads. The bodies of the requests
that waited for memory thus blocked those that held it. Their read timeout was reported as a malformed request.

**Fix.** A stream has a window of 128 KiB, as in gRPC, and the connection's window covers all 250 streams. A waiting request is charged
for its window, and a body that no handler will read is discarded. A body that times out is `UNAVAILABLE`.

**Cost.** One HTTP/2 upload sends 128 KiB per round trip instead of 1 MiB. net/http documents connection windows only below 4 MiB, but accepts
this one; the first test fails if that changes.

**Tests.** `TestUnreadBodiesDoNotBlockTheirHTTP2Connection`, `TestBodyThatTimesOutIsRetryable`.
