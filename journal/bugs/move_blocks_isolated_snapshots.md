# A region that is cut off at the end of a shard move refuses snapshot reads of those shards

**Open.** **Found by** a model-run test with real processes. Two regions were paused 0.3 s after a move's shards were copied. The third refused 35 of 100 snapshot reads without bounds until they returned. No answer was wrong.

**Cause.** Once a shard is copied, its destination may take it over before the source knows the slot of that. So the source serves no read outside the log, and the destination none before that slot. The phase lasts about 2 s, unless the region stops in it.

**Why it stays.** [Reading at an earlier slot](isolated_region_refuses_snapshots.md) does not cover it, because that never crosses a change of the ownership row. To cross one, a replica would have to keep its earlier schedules, the prior states
would have to span the whole phase, and the coordinator would have to choose the owner by its region's slots. A mistake there returns a wrong value instead of a refusal, and it was not built.

**Test.** `execution.TestSourceOfACopiedShardServesAnEarlierSnapshot`, expected to fail.
