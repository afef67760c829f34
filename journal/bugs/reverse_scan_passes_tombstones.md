# A reverse scan passed every deleted key at the end of its partition, each time

**Found by** a model-run test at the stated limits.

**Symptom.** After a million deletions at the end of a partition, a reverse scan with limit 1 took 164 ms instead of 1 ms.

**Cause.** A range read requests a range deletion over the tombstones that it has passed. It counted only the iterator's forward steps.

**Fix.** It counts the steps in both directions.

**Test.** `TestReverseRangeReadsStopPassingTombstones`.
