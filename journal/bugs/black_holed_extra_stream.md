# The Go client kept a black-holed stream while another to the same node answered

**Found by** an independent, model-run reading of the code. In a test, a stream whose writes were discarded was still open after 40 s.

**Cause.** The streams to one node share one ping and one time of the last message, so any stream's replies hid the silence of another, which went on taking calls.

**Fix.** A connection that has sent a message, and has then received nothing for a second while another has, gets a `GetNode` call. If still no byte arrives within 3 s, or `AttemptTimeout`
if that is longer, the session is reopened. In the test that takes 5 s. A ping on the stream would not do, because the session takes every pong for that of its own ping.

The first fix was only gRPC's keepalive, which permits no interval under 10 s, and took 15 s. It remains for idle connections, and sets the socket's `TCP_USER_TIMEOUT`.

**Cost.** One timer tick per connection and second, and one ping in 12 s on an idle extra connection. Until the session is reopened, calls on the dropped stream rely on hedges and retries.

The probe queues behind an upload, so a working connection is also reopened if a transfer outlasts that timeout. The call has timed out by then. A model-run test with values of 1 MiB on a shared link of 1 MB/s
saw 17 to 42 connections in 30 s instead of 9, in 7 of 9 runs, with about as many commits. It did not occur with an `AttemptTimeout` of 15 s, which such a link needs anyway.

**Rejected.** Adding 7 s per MiB of the largest recent message to the timeout. In 12 pairs of those runs on a busy host, that cut the connections from 357 to 133, but the commits from 394 to 336, and it was behind in 7 pairs.
That may be noise, or the reopening may help by discarding uploads that have timed out. It would also find a dropped connection up to 7 s later.

**Test.** `client.TestBlackHoledStreamEndsWhileAnotherStreamAnswers`.
