# A replica without memory excluded every batch beside a slow disk

**Found by** a model-run review of ordering, and confirmed in the simulator. Of three replicas, one had a stalled execution and full memory, and another took 300 ms per fsync. No trade committed.

**Cause.** The first refused every batch and voted NO in time. One YES and one NO exclude a batch before the slow YES arrives. It was inactive, since the other two voted, and so logged no records that would have freed its memory.

**What failed.** The review blamed the names of absent replicas. Without them the batches were excluded one phase later.

**Fix.** An inactive replica at its memory limit casts no first votes. It is active as soon as its group needs it.

**Test.** `simulation.TestSlowDiskAndStalledExecutionExcludeNotEveryBatch`.
