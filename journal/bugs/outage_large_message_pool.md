# Writes to a failed group blocked writes to other groups

Found by an independent, model-run test. A put of 200 KB committed 25 s after its timeout.

**Cause.** Unanswered writes held the only pool for messages, and the timeout started after the wait for it.

**Fix.** That of [the slow upload](slow_upload_blocks_stream.md). [A later fix](large_message_late_refusal.md) covers messages over 256 KiB.

**Test.** `TestWaitForMessageMemoryCountsTowardTimeout`, which also shows the late refusal as an expected failure.
