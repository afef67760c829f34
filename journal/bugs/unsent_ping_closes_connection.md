# The Go client ended concurrent uploads after 3 s

Found by an independent, model-run test of the clients. At 2 Mbit/s, three concurrent writes of 2 MiB all failed.

**Cause.** The bytes ahead of a ping were counted when the sender took it. A sender that was blocked in a large message did not, but the ping's timeout ran.

**Fix.** The timeout of an unsent ping includes all bytes that the sender has taken since the previous one.

**Test.** `TestPongTimeoutCoversTheCallsAheadOfAnUnsentPing`.
