# An overloaded node answered no new health check

**Found by** a model-run test with 5,500 TLS clients at the default budget, in 4 of 4 runs. It was a regression of [the memory guard](default_budget_exceeded.md).

**Symptom.** For 16 to over 37 s, no new connection got `/healthz` within 5 s, so the liveness probe of Kubernetes would have restarted the node. An open connection answered within 2.3 s.

**Cause.** The one accept loop of HTTP waited for the memory gate for each connection, so about one passed per opening. The accept queue grew to 1,483.

**Fix.** `Accept` does not wait. A connection waits in its own goroutine after its first read, before its TLS handshake or request is processed.

**Cost.** While the gate is closed, a new HTTP connection takes a goroutine and its first buffers, within the limit on connections. A health check still passes the gate for each read, so a single one can exceed 5 s.

**Test.** `listener.TestConnectionsAreAcceptedWhileTheGateIsClosed`. A test that had required the wait in `Accept` now requires it in gRPC's handshake.
