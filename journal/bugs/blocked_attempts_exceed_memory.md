# Blocked attempts beyond the memory block a healthy group (partly open)

**Found by** a model-run analysis of [group outages](../group-outage.md).

**Symptom.** While one group was down, blocked attempts beyond about 100 MiB blocked every partition of another. Admission does not limit the last 4 s that a group replays
after all its replicas crash. In the simulator with small queues, a burst of 32 KiB puts at the start of the outage sufficed too, and so did
[one more failed node](blocked_partitions_unknown_in_a_region.md).

**Cause.** A deferred attempt is in the store, but its whole task also stayed in memory.

**Fix for the values.** Once deferred tasks exceed the backlog, the steps of their programs, which hold the values of puts and conditions, are evicted. Only the evaluation needs
them, so they are loaded when the last report arrives, within a bound. A task keeps its keys and its position in the queues, so ordering, versions, pulls and catch-up have no new case,
and no format changes. A start reads 8 MiB of pending attempts in full, and the others without their steps.

**Cost.** An evicted attempt takes a disk read, and the evaluator cannot shorten its chain. Steps under 256 bytes are therefore kept.

**A wrong step.** The first version also dropped unneeded values that the store had already omitted, and so lost their length. `TestExecutionMatchesSerialModel` found that with its first seed.

**Fix for the tasks.** Each task still kept 2 to 3 KiB, so some 35,000 blocked trades filled the default budget. If eviction frees too little, one stub now replaces the idle tasks of a slot.
It takes over their links in the queues and their reports, so it pulls, answers pulls and is listed as blocked. The tasks are created again from the store when one of them has all its
queues and reports, or a peer's record resolves it. No timer rotates through the store, and no format changes. A start builds stubs directly. A stub breaks the handles by which
tasks name their predecessors, so the tasks behind it are not described to the evaluator; the serial model detects the lack of that rule.

| Measurement | Before | After |
| --- | --- | --- |
| Real processes, 192 MiB: 20,000 trades, all nodes killed, one of two groups restarted twice; two runs each | A write to a free partition fails behind about 10,000 | It commits; peak RSS 125 MiB; all balances right after the outage |
| Executor alone, default queues, 160,000 trades with two local partitions | | 360 to 630 bytes charged per trade; resolved in 10 to 17 simulated seconds after the outage |

**Cost of that.** An unloaded attempt reads its program and keys again, and its chain took [one hop per attempt](unloaded_chain_recovers_slowly.md) at first. Nothing is unloaded until deferred tasks exceed the backlog. Latency
without an outage was not measured.

**Still open.** Memory still grows with the blocked attempts: a stub keeps a link per partition, and the values that a report holds. Four seconds at 45,000 attempts per second exceed it only if
nearly all of them block. A constant bound would need the queues and the list of blocked partitions on disk.

**Tests.** `TestDeferredAttemptsBeyondTheMemoryBlockOnlyTheirPartitions`, `TestEvictedAttemptsFreeTheirBatchesAndCommitAfterTheOutage`, `TestEvictedStepsAreLoadedWithinTheMemory`,
`TestPendingAttemptsAreReadWithinBoundedMemory`, `simulation.TestBurstOfValuesAtTheStartOfAnOutageBlocksOnlyItsPartitions`. The serial model and the simulator's seeds evict steps of any size.
For stubs: `TestManyShortDeferredAttemptsBlockOnlyTheirPartitions`, `TestUnloadedAttemptsCommitWithinTheMemoryAfterTheOutage`, `TestStubsFitTheirChargedMemory` and
`simulation.TestReplayBeyondTheMemoryDuringAnOutageBlocksOnlyItsPartitions`. A build that unloads every 5 ms, whatever the memory, passed 1,200 seeds of the serial model and 1,500 of the simulator.
`TestStubsBeyondTheMemoryBlockOnlyTheirPartitions` is expected to fail. The loads of `TestAdmissionKeepsBlockedAttemptsWithinMemory` now pass
without the budget of overdue calls, as did every variation with long keys. `TestLoadOnAStalledGroupStaysWithinMemory` now shows the need for that budget, with 12 partitions per trade.
With a quarter of the default queues, 60,000 trades per second on two groups fail with or without it.

**Seen meanwhile.** With an intermediate version, seed 520 ended with a process that [counted itself as replaced](restarted_process_counts.md) without any clock fault, after many restarts on slow links.
Cluster time was by then about 370 ms behind the wall clocks, against a margin of 100 ms. Later changes of routing altered that schedule; [the cause](clock_error_excludes_process.md) remains.
