# A drained replica was never compared

An independent, model-run test of real processes found it. It kept supplying a wrong value to other regions.

**Cause.** The scrubber required readiness, which includes admission.

**Fix.** It requires only that the replica votes and has caught up.

**Test.** `TestReturningReplicaDecidesAMismatchWhoseRowWasOverwritten`.
