# The Go client kept a black-holed stream while another to the same node answered

**Found by** an independent, model-run reading of the code. In a test, a stream whose writes were discarded was still open after 40 s.

**Cause.** The streams to one node share one ping and one time of the last message, so any stream's replies hid the silence of another, which went on taking calls.

**Fix.** A connection that has sent a message, and has then received nothing for a second while another has, gets a `GetNode` call. If still no byte arrives within 3 s, or `AttemptTimeout`
if that is longer, plus 7 s per MiB of the largest recent message, the session is reopened. In the test that takes 5 s. A ping on the stream would not do, because the session takes every pong for that of its own ping.

The first fix was only gRPC's keepalive, which permits no interval under 10 s, and took 15 s. It remains for idle connections, and sets the socket's `TCP_USER_TIMEOUT`.

The probe first had no allowance for the upload ahead of it. A model-run test with values of 1 MiB on a shared link of 1 MB/s saw working sessions reopened in 7 of 9 runs: 17 to 42 connections in 30 s instead of 9.
In 24 pairs of such runs on a busy host, the allowance cut the connections from 707 to 281, where 216 is the least. Some remain; the allowance ignores the other streams' share of the link.
It did not raise the commits: 669 against 759 without it, behind in 13 pairs and ahead in 8. That may be noise, or the reopening may have helped by discarding uploads that had timed out. Such a link needs a longer `AttemptTimeout`.

**Cost.** A dropped connection that carries values of 1 MiB is found up to 7 s later. One timer tick per connection and second, and one ping in 12 s on an idle extra connection. Until the session is reopened, calls on the dropped stream rely on hedges and retries.

**Tests.** `client.TestBlackHoledStreamEndsWhileAnotherStreamAnswers` and `client.TestSlowUploadStaysOpenWhileAnotherStreamAnswers`.
