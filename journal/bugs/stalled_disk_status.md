# A replica with a stalled disk was `healthy`

An independent, model-run test of real processes found it. A gated rolling restart then stopped its group.

**Cause.** Only completed syncs were measured, and a replica that only learns shows no lag.

**Fix.** A log write of over 2 s makes the node `disk-stalled`, not voting and not ready, until 3 s after it ends.

**Test.** `TestSummaryAgreesWithCommits`, `TestConsecutiveSlowLogWritesAreOneStall`.
