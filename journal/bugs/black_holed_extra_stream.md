# The Go client kept a black-holed stream while another to the same node answered

**Found by** an independent, model-run reading of the code. In a test, a stream whose writes were discarded was still open after 40 s.

**Cause.** The streams to one node share one ping and one time of the last message, so any stream's replies hid the silence of another, which went on taking calls.

**Fix.** Each connection has gRPC's keepalive: a ping after 12 s of silence, with a timeout of 3 s or `AttemptTimeout` if that is longer. The end of one stream already reopens the session.
gRPC permits no interval under 10 s, so calls on that stream rely on hedges and retries for about 15 s. It also makes the timeout the socket's `TCP_USER_TIMEOUT`.
An idle extra connection costs one ping in 12 s.

**Test.** `client.TestBlackHoledStreamEndsWhileAnotherStreamAnswers`.
