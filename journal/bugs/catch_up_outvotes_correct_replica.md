# Catch-up from records outvoted the correct replica

An independent, model-run test of real processes found it. After `status` advised to start the third replica, the correct one was quarantined, and its rebuild left the wrong balance everywhere.

**Cause.** The returning replica took the effects of an addition from the wrong peer, and counted as independent.

**Fix.** The [rule for copies](early_copy_outvotes_correct_replica.md) covers records. A starting replica also reads its own version of each disputed row first, and takes no data from a contradicted peer unless no other has been active for 10 s. Without that wait, a first version left the difference without a majority when the contradicted peer was nearest.
A start waits for one peer's findings, at most 2 s.

**Test.** `TestReturningReplicaDecidesAMismatchWhoseRowWasOverwritten`, `TestRowFromBeforeCatchUpDecidesAMismatch`, `TestContradictedPeerIsASourceOnlyWhileNoOtherIsActive`.
