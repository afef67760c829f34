# An overloaded node answered no new health check (partly open)

**Found by** a model-run test with 5,500 TLS clients at the default budget, in 4 of 4 runs. It was a regression of [the memory guard](default_budget_exceeded.md).

**Symptom.** For 16 to over 37 s, no new connection got `/healthz` within 5 s, so the liveness probe of Kubernetes would have restarted the node.

**Cause.** The one accept loop of HTTP waited for the memory gate for each connection, so its queue grew to 1,483. A check then waited at the gate for each of about three reads.
The gate stays closed until the heap has room, which took up to 7 s.

**Fix.** `Accept` does not wait. The first 4 KiB of an HTTP connection, which hold a TLS handshake and a check, pass a closed gate unless memory is within an eighth of the reserve of exhaustion.
A POST within those bytes waits for the gate before its handler, so a client gains nothing by reconnecting.

Each figure is one run of 40 s on a heavily loaded host, with the node on two cores. The second load is beyond the limit on connections.

| Version | 5,500 clients, 1,024 MiB: failed checks of 40, and peak MiB | 2,500 HTTP clients, 256 MiB: peak MiB |
| --- | --- | --- |
| Only `Accept` does not wait | 12, 882 | 242, 293, 271 |
| The first 4 KiB always pass | 0, 875 | 287 |
| They pass up to half of the reserve | 0, 913; 0, 885 | 272 |
| They pass below exhaustion (chosen) | 0, 886; 0, 814 | 297, 260 |

The first run at 256 MiB suggested that the exemption had broken the budget, but repeated runs exceeded it without the exemption too. The limit was kept because
the guard suspends itself if memory is still exhausted when it has freed what it can. A probe timeout of 20 s was shipped briefly, and only hid the delay.

**Cost.** While the gate is closed, new HTTP connections complete their handshakes and run their GET requests, within the limit on connections.

**Open.** `grpc.health.v1` still waits at the gate, as does a check on an HTTP connection that has carried 4 KiB. gRPC buffers streams before any handler sees them, so its connections have no exemption.
Beyond the limit on connections, most checks are closed like any new connection; 6 of 25 were before the guard existed.

**Tests.** `listener.TestConnectionsAreAcceptedWhileTheGateIsClosed`, `TestHealthCheckIsAnsweredWhileTheGateIsClosed` and `budget.TestExemptReadsPassAClosedGateButExhaustNoMemory`.
`listener.TestGRPCHealthCheckIsAnsweredWhileTheGateIsClosed` is expected to fail. A test that had required the wait in `Accept` now requires it in gRPC's handshake.
