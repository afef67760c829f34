# A copied slot could be durable before `SCRUB` stated it

**Found by.** A model-run reading of the [tracking of copies](report_outvotes_correct_replica.md). A test of the server reproduced it.

**Symptom.** While the write of `SCRUB` was stalled, the store flushed a slot from a peer's records. After a crash then, that copy would have counted as independent evidence against a correct replica.

**Cause.** A batch waited only 2 s for the file, on the assumption that a disk which does not write it flushes nothing either. But the two writes were not ordered once the disk resumed.

**Fix.** The flush writes the file first, if a batch has changed it.

**Cost.** Such a flush takes one more small write. No batch waits for the file any more.

**Test.** `scrub.TestCopiedSlotIsDurableOnlyAfterTheScrubFile`.
