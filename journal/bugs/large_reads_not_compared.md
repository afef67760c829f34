# A wrong value in a large read stops no replica (open in part)

**Found by** a model-run review of the known limits. The simulator reproduced it.

**Symptom.** A read with a result of 64 KiB or more returned a wrong value each time, and its replica kept running. A read of 40 KiB stopped it.

**Cause.** The coordinator compared no such read, although a comparison sends only a hash to the other region.

**Fix.** Large reads are compared within the budget that applied only in an overload. That is 1 MB/s per coordinator, so a repeated read is found even among many others.

**Cost.** The next region loads up to that much more for each coordinator, and nothing more while reads are limited. The effect on latency was not measured.

**What remains.** Reads beyond the budget, and those that meet a write. A strict read that exceeds its read allowance becomes a logged attempt, whose large result only one region sends.
With the simulator's queues, the fix finds a wrong value in a read of 250 KiB, and none from 270 KiB on.

**Tests.** `simulation.TestWrongValueInALargeReadStopsItsReplica`. `TestEveryLargeReadIsCompared` is expected to fail.

**What was tried for the rest.** A prototype had a second region send the result of each logged read. In the simulator it stopped the wrong replica after a read of 1 MiB, but the traffic between three regions rose from 24 KB to 1,072 KB per read,
on the links that carry votes, and every region loaded the values, also in an overload. It was not kept: any reader could then delay all trades, and the wrong answer precedes the comparison anyway.
A hash would save that traffic, but not the loads, which multiply the memory that the allowance bounds. It needs a new message, and was not built. Any budget for either leaves reads that are not compared.
