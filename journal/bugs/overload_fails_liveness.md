# An overloaded node answered no new health check (partly open)

**Found by** a model-run test with 5,500 TLS clients at the default budget, in 4 of 4 runs. It was a regression of [the memory guard](default_budget_exceeded.md).

**Symptom.** For 16 to over 37 s, no new connection got `/healthz` within 5 s, so the liveness probe of Kubernetes would have restarted the node. An open connection answered within 2.3 s.

**Cause.** The one accept loop of HTTP waited for the memory gate for each connection, so about one passed per opening. The accept queue grew to 1,483.

**Fix.** `Accept` does not wait. A connection waits in its own goroutine after its first read, before its TLS handshake or request is processed.

**Cost.** While the gate is closed, a new HTTP connection takes a goroutine and its first buffers, within the limit on connections.

**Open.** The accept queue is now empty, but a check still passes the gate for each of about three reads, and one closure can last 7 s. In two runs, 13 of 50 and 3 of 60 checks took over 5 s, against 33 to 39 of 44 to 55 before.
The liveness probe of `deploy/kubernetes` therefore waits 20 s, which was not measured, and restarts a silent node after about 60 s instead of 30 s. Exempting the first bytes of every connection was not tried:
before its TLS handshake a check looks like any of thousands of clients, whose handshakes are what the gate must hold back.

**Tests.** `listener.TestConnectionsAreAcceptedWhileTheGateIsClosed`, and `TestHealthCheckIsAnsweredWhileTheGateIsClosed`, which is expected to fail. A test that had required the wait in `Accept` now requires it in gRPC's handshake.
