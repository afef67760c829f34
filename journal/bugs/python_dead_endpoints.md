# Dead endpoints cost the Python client latency, memory and threads

**Found by** an independent, model-run test of the clients, as `python_dead_fallback_latency` and `python_dead_endpoint_growth`.

**Symptom.** Beside 5,000 idle tasks, ten dead fallbacks raised the median latency from 12 to 24 ms and used a whole core. An idle client with ten
dead endpoints grew by about 25 kB/s.

**Cause.** Every 100 ms each endpoint got a new channel. Closing a `grpc.aio` channel inspects all tasks of the loop. With TLS, grpcio 1.51
also grows with each failed call or connection, without any of this client's code.

**Tried.** Sharing a channel for 3 s (dab4cba) grew by 100 kB/s, and crashed once at exit. Leaving the reconnection to gRPC reached 104 threads.

**Fix.** After a failed stream, the client opens a channel only once a plain TCP connection succeeds. The median is then 13 ms, and memory is
constant. If an address accepts connections but sends no message, as a proxy may, the delay doubles up to 1 s. Ten such
addresses added 36 kB in the last 30 s of a run of 80 s.

**Cost.** One more round trip per reconnection, and up to 1.5 s behind such a proxy.

**Tests.** In `test_connection.py`: `test_no_channel_is_opened_while_an_address_refuses_connections` and
`test_reconnection_slows_while_an_address_closes_each_connection`.
