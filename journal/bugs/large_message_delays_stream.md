# A large message delays the small calls of its stream (open)

**Found by** a model, as the remainder of [the delay by large puts](large_puts_delay_trades.md).

**Symptom.** A small call waits up to 1 s behind each large request that waits for memory. A small reply waits for the transfer of the
large results ahead of it.

**Cause.** A gRPC stream is ordered, and its messages cannot be interleaved.

**Fix.** None in the server. The Go and Python clients send large requests on other connections, but cannot know the size of a result. Sending small replies first
would still leave them behind one message of up to 8 MiB. Fragments would remove the delay, and need a change of the public protocol.
Neither was built.

**Why the server alone cannot fix it.** A gRPC message is a length followed by its bytes, in one HTTP/2 stream.

| Direction | Reason |
| --- | --- |
| Request | The small call arrives only after the node has consumed the large message. Without memory that discards it, so every burst above the pool would be refused, where the manual says that it waits. [Its timeout](large_message_late_refusal.md) has the same conflict. |
| Reply | Once the length of a large reply is sent, the next bytes of the stream are its own. The node cannot hold it back for a small call that has not arrived yet. Letting small replies pass unsent large ones would also break the documented order of completion. |

**Tests.** `TestWaitingLargeRequestDoesNotDelaySmallCallsOfItsStream` and `TestUnsentLargeResultsDoNotDelaySmallCallsOfTheirStream`, expected to fail.
The Python client's part is in `test_large_calls.py`.
