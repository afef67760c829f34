# The Go and Python clients ended transfers after 3 s

Found by an independent, model-run test. At 2 Mbit/s no value of 1 MiB could be read or written.

**Cause.** The ping or pong was queued behind the message, and only complete messages counted.

**Fix.** Received bytes count, and the wait for a pong grows by 5 s per MiB sent since the previous ping, up to `AttemptTimeout`. After an upload a dead connection is closed that much later.

Python cannot observe received bytes, so its wait grows by 5 s per MiB that the unanswered calls and their replies may have, up to `attempt_timeout`: 5 s for a `get`, and 40 s for a `scan`. With those in flight, a dead connection is closed that much later. The TypeScript example has only `timeoutMs`, and transferred 1 MiB in 4.3 s each way.

**Tests.** `TestTransferMayTakeLongerThanConnectionTimeout`, and in Python `test_transfer_may_take_longer_than_the_connection_timeout`.
