# A wrong value in a large read stops no replica (open in part)

**Found by** a model-run review of the known limits. The simulator reproduced it.

**Symptom.** A read with a result of 64 KiB or more returned a wrong value each time, and its replica kept running. A read of 40 KiB stopped it.

**Cause.** The coordinator compared no such read, although a comparison sends only a hash to the other region.

**Fix.** Large reads are compared within the budget that applied only in an overload. That is 1 MB/s per coordinator, so a repeated read is found even among many others.

**Cost.** The next region loads up to that much more for each coordinator, and nothing more while reads are limited. The effect on latency was not measured.

**What remains.** Reads beyond the budget, and those that meet a write. A strict read that exceeds its read allowance becomes a logged attempt, whose large result only one region sends.
With the simulator's queues, the fix finds a wrong value in a read of 250 KiB, and none from 270 KiB on.
Other regions would have to load the values and send a hash, which is a new message, and multiplies the memory that the allowance bounds.

**Tests.** `simulation.TestWrongValueInALargeReadStopsItsReplica`. `TestEveryLargeReadIsCompared` is expected to fail.
