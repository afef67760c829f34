# Blocked attempts beyond the memory block a healthy group (partly open)

**Found by** a model-run analysis of [group outages](group-outage.md).

**Symptom.** While one group was down, blocked attempts beyond about 100 MiB blocked every partition of another. Admission does not limit the last 4 s that a group replays
after all its replicas crash. In the simulator with small queues, a burst of 32 KiB puts at the start of the outage sufficed too, and so did
[one more failed node](bug-blocked_partitions_unknown_in_a_region.md).

**Cause.** A deferred attempt is in the store, but its whole task also stayed in memory.

**Fix for the values.** Once deferred tasks exceed the backlog, the steps of their programs, which hold the values of puts and conditions, are evicted. Only the evaluation needs
them, so they are loaded when the last report arrives, within a bound. A task keeps its keys and its position in the queues, so ordering, versions, pulls and catch-up have no new case,
and no format changes. A start reads 8 MiB of pending attempts in full, and the others without their steps.

**Cost.** An evicted attempt takes a disk read, and the evaluator cannot shorten its chain. Steps under 256 bytes are therefore kept.

**A wrong step.** The first version also dropped unneeded values that the store had already omitted, and so lost their length. `TestExecutionMatchesSerialModel` found that with its first seed.

**Still open.** Each task keeps 2 to 3 KiB, its keys, its report and the values that it reads, so some 35,000 blocked trades still fill the default budget. Two designs were examined but not built:

- Moving a task into a smaller structure invalidates the handles by which later tasks name their predecessors to the evaluator. It would gain a factor of about three.
- Keeping only the blocked partitions in memory needs a rotation through the stored attempts. Otherwise one that was merely slow on one replica blocks its partitions
  there for the whole outage, while the peers keep admitting requests for them.

**Tests.** `TestDeferredAttemptsBeyondTheMemoryBlockOnlyTheirPartitions`, `TestEvictedAttemptsFreeTheirBatchesAndCommitAfterTheOutage`, `TestEvictedStepsAreLoadedWithinTheMemory`,
`TestPendingAttemptsAreReadWithinBoundedMemory`, `simulation.TestBurstOfValuesAtTheStartOfAnOutageBlocksOnlyItsPartitions`. The serial model and the simulator's seeds evict steps of any size.
`TestManyShortDeferredAttemptsBlockOnlyTheirPartitions` is expected to fail. The loads of `TestAdmissionKeepsBlockedAttemptsWithinMemory` now pass
without the budget of overdue calls, as did every variation with long keys. `TestLoadOnAStalledGroupStaysWithinMemory` now shows the need for that budget.
With a quarter of the default queues, 60,000 trades per second on two groups fail with or without it.

**Seen meanwhile.** With an intermediate version, seed 520 ended with a process that [counted itself as replaced](bug-restarted_process_counts.md) without any clock fault, after many restarts on slow links.
Cluster time was by then about 370 ms behind the wall clocks, against a margin of 100 ms. Later changes of routing altered that schedule; [the cause](bug-clock_error_excludes_process.md) remains.
