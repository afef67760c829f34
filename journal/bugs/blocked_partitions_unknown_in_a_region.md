# One more failed node turned a group's outage into that of a healthy group

**Found by** a model-run reading of admission, and reproduced in the simulator.

**Symptom.** Three groups had 30,000 trades per second, with rates and memory divided by 32. One group lost its majority, and one replica of another was down.
The blocked attempts in the latter grew until its memory was full after about 30 s, and 2,339 of 5,645 unrelated writes failed in a minute.

**Cause.** A coordinator learned the blocked partitions of a group only from the replica in its own region. Without that one it kept admitting
requests for them, and each blocked its other partitions too.

**Fix.** A node relays such a list to each peer of its own group that reports its local replica of the listing group as silent or not active. The blocked attempts
stay at 237, and no unrelated write fails. Each figure is from one run.

**Cost.** One byte per list. The relayed list crosses regions only while partitions are blocked and a replica is absent. It is not withdrawn, so that region can refuse those
partitions for up to 2 s after the outage.

**A related mistake.** A call whose attempt the healthy group had dropped waits in no listed partition. It counted toward that group's budget of overdue calls until
its timeout, and 56 of 97 unrelated writes were refused 4 s after a burst. A call for a failed group now leaves that budget once any group that holds it would have listed it.

**Tests.** `simulation.TestBlockedPartitionIsRefusedInARegionWithoutItsReplica`, `simulation.TestBurstOfValuesAtTheStartOfAnOutageBlocksOnlyItsPartitions`.
