# The Go client kept a black-holed stream while another to the same node answered

**Found by** an independent, model-run reading of the code. In a test, a stream whose writes were discarded was still open after 40 s.

**Cause.** The streams to one node share one ping and one time of the last message, so any stream's replies hid the silence of another, which went on taking calls.

**Fix.** A connection that has sent a message, and has then received nothing for a second while another has, gets a `GetNode` call. If still no byte arrives within 3 s, or `AttemptTimeout`
if that is longer, the session is reopened. In the test that takes 5 s. A ping on the stream would not do, because the session takes every pong for that of its own ping.

The first fix was only gRPC's keepalive, which permits no interval under 10 s, and took 15 s. It remains for idle connections, and sets the socket's `TCP_USER_TIMEOUT`.

**Cost.** One timer tick per connection and second, and one ping in 12 s on an idle extra connection. Until the session is reopened, calls on the dropped stream rely on hedges and retries.

**Test.** `client.TestBlackHoledStreamEndsWhileAnotherStreamAnswers`.
