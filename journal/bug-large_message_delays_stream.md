# A large message delays the small calls of its stream (open)

**Found by** a model, as the remainder of [the delay by large puts](bug-large_puts_delay_trades.md).

**Symptom.** A small call waits up to 1 s behind each large request that waits for memory. A small reply waits for the transfer of the
large results ahead of it.

**Cause.** A gRPC stream is ordered, and its messages cannot be interleaved.

**Fix.** None. The Go client sends large requests on other connections, but cannot know the size of a result. Sending small replies first
would still leave them behind one message of up to 8 MiB. Fragments would remove the delay, and need a change of the public protocol.
Neither was built.

**Tests.** `TestWaitingLargeRequestDoesNotDelaySmallCallsOfItsStream` and `TestUnsentLargeResultsDoNotDelaySmallCallsOfTheirStream`, expected to fail.
