# Python calls timed out beside a busy event loop

**Found by** an independent, model-run test of the clients.

**Symptom.** With one call per iteration and 100 ms of other work in each, 111 of 147 calls failed on a healthy cluster.

**Cause.** `grpc.aio` needs two iterations to read a message, and a write causes about three messages, so replies queued up unread. Timeouts
counted that delay, and any time in which the loop was blocked, against the node.

**First attempt.** The sender waited until the receiver was idle (dab4cba). That passed for 15 s, and then every run stalled for 4 s at 20 ms
per iteration. gRPC's poller writes one byte to a socket per completion, and the loop reads one per iteration. The stall of about 200
iterations fits a poller that blocks on that full socket. With six endpoints and 100 ms per iteration, 182 of 295 calls still failed.

**Fix.** The stream uses gRPC's blocking API on threads, so the loop handles all messages that have arrived in one iteration. An attempt times
out only once the messages from before its deadline have been read. Before it is sent, only blocked writes count. With six endpoints and one
attempt per call, none failed at 0.5 ms to 1.2 s per iteration. All runs used grpcio 1.51.

**Cost.** Three threads per connected node. With 200 concurrent calls, throughput was 13 to 37% lower in three pairs of runs on a loaded
machine. A timeout is reported about 10 ms later, or up to a ping later while other messages keep arriving.

**Tests.** In `test_overload.py`: `test_busy_loop_reads_many_messages_per_iteration` and `BusyLoopTest`.
