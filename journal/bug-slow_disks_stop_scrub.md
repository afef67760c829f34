# Slow disks stopped the scrubber silently

An independent, model-run test of real processes found it. No round completed, and `status` reported nothing.

**Cause.** A timeout discarded the finished spans, and the next round asked for the same ones.

**Fix.** A replica answers after 18 s with what it has, and the next round continues where the slowest stopped, so one slow disk slows the pass. Repeated rounds without any span are a problem and an alert.

**Test.** `TestSpanChecksumsKeepTheirProgressAtADeadline`, `TestRoundContinuesWhereItsSlowestReplicaStopped`, `TestRepeatedScrubTimeoutsAreAProblem`.
