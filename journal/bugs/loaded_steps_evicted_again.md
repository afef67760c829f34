# Steps that were evicted twice stopped deferred attempts

**Found by** `TestExecutionMatchesSerialModel`, with seed 624 of a build that was changed to [delay results of any size](repeated_gets_after_pause.md). No release has it.

**Symptom.** After a restart, one replica's deferred attempts never resolved, although they had all their reports.

**Cause.** A start omits the steps of some deferred attempts in slots that [eviction](blocked_attempts_exceed_memory.md) has not examined. Loading them could take the deferred tasks
over their limit, so they were evicted again before the evaluation. The first load stayed charged to the bound on loads, for which the second then waited.

**Fix.** Eviction skips a task from the start of its load. The bound on loads already covers that memory, so there is no cost.

**Test.** `TestLoadedStepsAreNotEvictedAgain`.
