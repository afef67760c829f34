# Unloaded attempts resolved at one hop each

**Found by** an independent, model-run test of outages. Three regions at a round trip of 70 ms had four groups and 128 MiB per node. After 15,000 trades on 20 partitions, all nodes
were killed. One group returned 13 s after the others, when each region lacked one node of a different group.

| Build | Time until the partitions could be read |
| --- | --- |
| 83e9098, which [unloads tasks](blocked_attempts_exceed_memory.md) | 69.8 and 63.2 s; 60.2 s with an earlier version of the test |
| The same, with no node down | 5.1 s |
| 6c2f984, which does not | 11.2 and 18.1 s; 21.9 s with the earlier version |

With 300 partitions both builds took 7 to 8 s. Only availability is affected.

**Cause.** No queue that held a stub was described to the evaluator, and a stub was loaded only when one of its attempts could advance. Each attempt of a chain
therefore waited for a report. That crosses regions if no region has all participants.

**Fix.** While the oldest unresolved slot advances, the oldest stubs are loaded early, until deferred tasks take 5/4 of the backlog (`preloading.go`). A task that no stub
precedes is shared. It finds its predecessors by searching its queues at that moment, so no handle has to survive unloading. Sharing it with its old handles gives wrong
results. After 1 s without progress, unloading works as before.

Undoing the unloading was rejected: a backlog beyond the memory would block all partitions of a healthy group for the whole outage.

| Measurement | Before | After | 6c2f984 |
| --- | --- | --- | --- |
| The case above, on a host with other load | 72.1 s | 21.4, 3.5 and 10.8 s; 24.2, 9.7 and 19.1 s before the search had a bound | 21.7 and 17.3 s |
| Simulation, 1,500 trades, 2 MiB of queues | 48.8 s | 15.1 s | 14.6 s |
| Three executors, 4,000 transfers on 1, 5 and 1,000 keys per partition | 4,081, 4,307 and 4,365 hops | 417, 417 and 962 hops | |

**Cost.** The backlog stays full during a recovery, and for 1 s after a start with stubs. Nothing changes unless tasks were unloaded.

**Limits.** Nothing is preloaded while the stubs alone exceed 5/4 of the backlog, or while the oldest attempt waits for a second failed group.
The rest of the simulation's delay is [older than unloading](long_chain_recovers_slowly.md), and its test now belongs to that bug.

**Tests.** `TestUnloadedChainResolvesManyAttemptsPerHop`, and two mutations in `TestSerialModelDetectsShortcuts`.
A build that unloads every 15 ms, whatever the memory, passed 2,000 seeds of the serial model and 1,000 of the simulator. Two further runs of the case took 6.4 and 4.0 s,
with a peak RSS of 84 MiB, and their histories of over 16,000 requests each had no violation.
