# A watch without a token replayed the writes of its node's pause (partly open)

**Found by** a model-run test of the clients and the change feed.

**Symptom.** After a pause of 12 s, a new watch delivered all writes of that pause. With a replica whose execution lagged, it started up to 11 s early.
After the first fix, a model-run test of the core began a watch 1.7 s after a group had lost its majority, and got writes that were acknowledged 1.64 to 1.71 s before the call.

**Cause.** The start was the lowest applied slot of the nearest replicas. Each judged by a status from before the pause, and only by its decisions, whether it was current.

**Fix.** A replica answers the probe with its decided slot, which no later attempt can precede either. The serving node compares that with its cluster time. Above 750 ms it asks the other replicas too, and
above 2 s it rejects the answer. It asks them 100 ms apart, so silent replicas no longer keep a default watch from starting within the clients' timeout.

Between the two bounds, the node asks a replica again every 100 ms while its decisions stand still or catch up. A later decided slot, minus the time since the call, bounds the group's clocks too, and more tightly.
A replica whose decisions never advance is rejected, and the client retries from the time of its call. The oldest write in the same test is then 0.3 to 0.4 s old.
The first version judged an answer's lag after the last request had timed out, and so refused a group at a round trip of 1.5 s. Each answer is now judged when it arrives.

**Cost.** A default watch is refused from 0.75 s into a group's outage instead of 2 s, when it could deliver nothing anyway. Under a steady lag, its start takes 100 ms and a round trip longer, or a few times that.

**What remains (open).** If a group keeps deciding with a steady lag of 0.75 to 2 s, the start is older than a second by as much. Its decided slots are then the same as those of a group whose clocks are behind,
which would commit a write after the call at that old a position. No rule on those slots can both keep the second and skip nothing.
A model-run test of the second fix saw that start on real processes too: in 8 of 1,550 watches, with one node restarting and another region cut off or paused, and in none of 823 after plain kills of a majority.
By the code, a replica that advances by one slot while its lag grows passes as one with a steady lag.

| Option | Why not |
| --- | --- |
| Start a second before the node's cluster time | It would skip the writes of a group whose clocks are behind |
| Refuse above 750 ms | No default watch would start during a lasting overload, or on round trips near a second |
| Omit the old writes of the other groups | The feed would have holes, so a key could keep an overwritten value |
| Ask a majority of each group for its closed slot | It needs a new peer message, and was not built |

**Tests.** `feed.TestDefaultStartIgnoresAStaleAndASilentReplica`, `TestDefaultStartIsAtMostASecondOldAroundAnOutage`, `TestDefaultStartPrecedesALastingLag` and `replica.TestOnlyARunningReplicaServesChanges`.
`feed.TestDefaultStartIsAtMostASecondOldWhileDecisionsLag` is expected to fail.
