# A client closed its connection while the node waited for call memory

**Found by** a model's reading of the API. A test of the Go client and the API with a scripted backend then showed it.

**Symptom.** A call waited 5 s for memory. The client ended the connection with "no message within 3s", which also failed an earlier call that was running.

**Cause.** A stream's receiver reads nothing while it waits, so a ping got no pong.

**Fix.** During that wait the stream sends a message without a pong every 500 ms. Both clients take any message as a sign of life. The
pong stays late, so they still prefer other nodes. Reading ahead for pings would need memory for the calls between them.

**Cost.** One goroutine for each stream that waits.

**Test.** `TestConnectionStaysOpenWhileTheNodeWaitsForCallMemory`.
