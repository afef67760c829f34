# A watch without a token skipped the writes before its first accepted attempt

**Found by** a model-run test of the clients and the change feed.

**Symptom.** A fifth watch on a node with four delivered nothing from the 6 s in which it was refused. In Python, a put between `client.watch()` and the first iteration was lost without any refusal.

**Cause.** The clients repeated a request without a start, and the node took the position at which it accepted one.

**Fix.** A node sends its gRPC headers when the request arrives, and starts 250 ms before that moment. A client notes the time of its call. If the headers come more than 250 ms later,
it discards the first heartbeat, and asks again for that heartbeat's time minus the delay. The command notes the time before it connects. This uses only durations, so no offset between clocks can skip a write.

A start at the client's estimate of the cluster time was rejected, because a node that has just started reports its own clock. A field for the age of the call would be refused by
earlier nodes, and would miss the time for which a request waits in a paused node.

**Cost.** A default watch usually begins with some writes from before its call, and a delayed one opens a second stream. A step of the cluster time during the delay moves the start by as much. Nodes of the previous release lack the margin.

**Tests.** `client.TestDefaultStartPrecedesTheCallAfterARefusal`, and in Python `test_default_start_precedes_the_call_however_late_the_iteration_begins`.
