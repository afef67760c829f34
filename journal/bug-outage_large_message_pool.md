# Writes to a failed group blocked writes to other groups

Found by an independent, model-run test. A put of 200 KB committed 25 s after its timeout.

**Cause.** Unanswered writes held the only pool for messages, and the timeout started after the wait for it.

**Fix.** That of [the slow upload](bug-slow_upload_blocks_stream.md). Still open: all groups share the pool for messages over 256 KiB, and a message whose timeout ends while it waits is refused only after the wait.

**Test.** `TestWaitForMessageMemoryCountsTowardTimeout`, which also shows the late refusal as an expected failure.
