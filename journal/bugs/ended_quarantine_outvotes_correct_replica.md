# A released replica and its copy outvoted the correct replica

An independent, model-run test of real processes found it. After the documented deletion of `SCRUB`, the correct replica was quarantined.

**Cause.** Copies were excluded only during findings without a majority.

**Fix.** A store without `SCRUB` counts as a copy under the [rule for copies](early_copy_outvotes_correct_replica.md). It is quarantined again if it still differs from most replicas.

**Test.** `TestReplicaWithoutItsScrubFileOutvotesNoOther`.
