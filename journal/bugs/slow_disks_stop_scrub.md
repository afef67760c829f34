# Slow disks stopped the scrubber silently

An independent, model-run test of real processes found it. No round completed, and `status` reported nothing.

**Cause.** A timeout discarded the finished spans, and the next round asked for the same ones.

**Fix.** A replica answers after 18 s with what it has, and the next round continues where the slowest stopped, so one slow disk slows the pass. Repeated rounds without any span are a problem and an alert.

A span of adjacent rows also took one read per 256 KiB, and now takes one in all. With 150 ms per read, a difference in 80 MiB was found after 129 s and after over 130 s
before that change, and after 59 s and 74 s with it.

**Test.** `TestSpanOfAdjacentRowsCostsOneRead`, `TestSpanChecksumsKeepTheirProgressAtADeadline`, `TestRoundContinuesWhereItsSlowestReplicaStopped`, `TestRepeatedScrubTimeoutsAreAProblem`.
