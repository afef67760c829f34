# A watch without a token replayed the writes of its node's pause

**Found by** a model-run test of the clients and the change feed.

**Symptom.** After a pause of 12 s, a new watch delivered all writes of that pause. With a replica whose execution lagged, it started up to 11 s early.

**Cause.** The start was the lowest applied slot of the nearest replicas. Each judged by a status from before the pause, and only by its decisions, whether it was current.

**Fix.** A replica answers the probe with its decided slot, which no later attempt can precede either. The serving node compares that with its cluster time. Above 750 ms it asks the other replicas too, and
above 2 s it rejects the answer. It asks them 100 ms apart, so silent replicas no longer keep a default watch from starting within the clients' timeout.

**What remains (open).** If the decisions of all replicas of a group lag by 0.75 to 2 s, the start is older than a second by as much. Both fixes do more harm, by argument:

| Option | Why not |
| --- | --- |
| Start a second before the node's cluster time | The lag may be a group whose clocks are behind. It would then commit later writes before that start, and the watch would skip them |
| Refuse above 750 ms | No default watch would start during a lasting overload, or on round trips near a second |

**Tests.** `feed.TestDefaultStartIgnoresAStaleAndASilentReplica`, `replica.TestOnlyARunningReplicaServesChanges`. `feed.TestDefaultStartIsAtMostASecondOldWhileDecisionsLag` is expected to fail.
