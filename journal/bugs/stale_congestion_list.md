# The last congestion list of a slow replica caused refusals

**Found by** a model-run sweep of `TestTwoSlowDisksAmongBusyOnesCauseNoRefusal` over `-script-seed`.

**Symptom.** With two slow and three busy disks, 2 of the seeds 1 to 80 had refusals: 36 calls with seed 4, and 6 with seed 41, of about 4,500.

**Cause of seed 4.** The slowest replica fell behind and stopped being active, so it sent no further list of overdue partitions. Its region kept the
last one for 2 s. A single sample of 346 ms thus looked like a lasting queue.

**Fix.** The list of a replica that is silent or not active is reduced to its blocked partitions. Seed 4 has no refusal.

**Not changed.** With two of five disks slow, the median queue delay is that of the worst of the other three. With seed 41 it was 146 and 141 ms in two
samples, above the threshold of 130 ms, so a majority did lag. Requiring two successive samples would delay the reaction to every real overload.

**Test.** `TestListOfAnAbsentReplicaKeepsOnlyItsBlockedPartitions`.
