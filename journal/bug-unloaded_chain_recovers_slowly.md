# Unloaded attempts resolve at one hop each (open)

**Found by** an independent, model-run test of outages. Three regions at a round trip of 70 ms had four groups and 128 MiB per node. After 15,000 trades on 20 partitions, all nodes
were killed. One group returned 13 s after the others, when each region lacked one node of a different group.

| Build | Time until the partitions could be read |
| --- | --- |
| 83e9098, which [unloads tasks](bug-blocked_attempts_exceed_memory.md) | 69.8 and 63.2 s; 60.2 s with an earlier version of the test |
| The same, with no node down | 5.1 s |
| 6c2f984, which does not | 11.2 and 18.1 s; 21.9 s with the earlier version |

With 300 partitions both builds took 7 to 8 s. Only availability is affected.

**Cause.** `mayFollowStub` keeps the queues that hold a stub from the evaluator, and a stub is loaded only when one of its attempts can advance. Each attempt of a chain
therefore waits for a report. That crosses regions if no region has all participants.

**Examined, but not built.**

- Dropping `mayFollowStub` gives wrong results, as `TestSerialModelDetectsShortcuts` shows. A reloaded task and those behind it lack the handles of their predecessors.
- A fix would load stubs ahead of the queue heads within the memory bound, and rebuild `queueLink.lastWrite` and the previous user of each key in queue order. A mistake there gives wrong results.
- Without unloading, a backlog beyond the memory blocks all partitions of a healthy group for the whole outage, which is worse.

**Test.** `simulation.TestUnloadingDoesNotDelayTheRecoveryOfAChain` is expected to fail. About 1,500 trades on four accounts resolve in 53 simulated seconds with unloading, and in 2.3 without.
