# The retry of a committed write was invalid on a node that had missed a time step

**Found by** an independent, model-run test of clock faults.

**Symptom.** Cluster time stepped by two days while one node was paused. That node answered the retry of a committed write with `INVALID`,
`NOT_COMMITTED`.

**Cause.** The coordinator gave a final error for an ID over 24 hours ahead, by its own clock alone.

**Fix.** The attempts of such a write are [lookups](retry_invalid_after_upgrade.md). A node that is behind its home group gets no
attempt into a slot, so its answer is retryable, as it is if its time catches up during the lookup. Always answering `UNAVAILABLE` would
have been simpler, but would make clients retry an ID that is really wrong.

**Test.** `TestWriteBeyondALimitIsInvalidOnlyWithoutAStoredResult`, `TestFutureIDIsRetryableIfClusterTimeAdvancesDuringItsLookup`.
