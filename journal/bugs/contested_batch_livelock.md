# With three pairs of regions blocked, a batch was never decided

**Found by** a search of random sets of blocked links in the simulator, for [another bug](ready_node_lacks_route.md).

**Symptom.** With five regions and the pairs 0-4, 1-4 and 2-3 blocked, every node was ready, but one slot stayed undecided for as long as the links were blocked.
Requests for its partitions were refused. 2 of 400 random sets with five regions and one group showed it.

**Cause.** A batch of node 4 had YES votes from 2, 3 and 4. Only node 4 received all three and confirmed IN. Nodes 0 and 1 did not wait for the vote of a silent replica,
confirmed UNSURE, and voted NO again. Peers did relay the missing ballots, but those arrived when their phase was over. Every phase thus repeated the first.

**Fix.** From phase 3 on, a replica waits for every vote before it confirms UNSURE, whatever the health of its sender. The wait already grows with the phase,
and so comes to exceed the time of a relay. It affects only when a slot is decided.

**Cost.** While a replica is down, a slot that is still unsure in phase 3 waits one and a half round trips longer.

**Test.** `simulation.TestContestedBatchIsDecidedWithThreePairsOfRegionsBlocked` fails without the fix.
