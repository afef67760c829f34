# Blocked attempts beyond the memory block a healthy group (open)

**Found by** a model-run analysis of [group outages](group-outage.md).

**Symptom.** While one group is down, blocked attempts beyond about 100 MiB block every partition of another. Admission prevents that,
unless all replicas of that group crash too and replay their last 4 s.

**Cause.** A deferred attempt is in the store, but its task also stays in memory.

**Fix.** None yet. Deferred tasks would have to leave the memory, keeping only their positions in the queues.

**Test.** `TestDeferredAttemptsBeyondTheMemoryBlockOnlyTheirPartitions`, expected to fail.
