# The Go client ended transfers after 3 s

Found by an independent, model-run test. At 2 Mbit/s no value of 1 MiB could be read or written.

**Cause.** The ping or pong was queued behind the message, and only complete messages counted.

**Fix.** Received bytes count, and the wait for a pong grows by 5 s per MiB sent since the previous ping, up to `AttemptTimeout`. After an upload a dead connection is closed that much later. The Python client is unchanged.

**Test.** `TestTransferMayTakeLongerThanConnectionTimeout`.
