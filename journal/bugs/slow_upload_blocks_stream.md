# A slow upload blocked other streams

Found by an independent, model-run test. A put of 20 KB committed 11 s after its timeout, and small calls behind a put of 200 KB failed.

**Cause.** The upload held the only pool for messages, and the timeout started after the wait for it.

**Fix.** Messages up to 256 KiB have a second pool: 1/32 of the memory for clients, taken from the pool for calls. The wait counts toward the timeout. [A later fix](large_message_late_refusal.md) covers larger messages.

**Test.** `TestWaitingLargeMessageDoesNotDelayMediumMessages`.
