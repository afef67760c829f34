# A reconnected node admitted requests for blocked partitions

**Found by** an independent, model-run test of restarts in an outage, in 3 of 3 runs. One of two groups had no majority, and the replica of the other beside its last node
was down for 4 s. That node then admitted transfers with a blocked partition, which blocked their other partitions.

**Cause.** The node had no route to other regions meanwhile, so its list expired. It admitted calls again before the restarted replica sent one.
A missing list [counted as unknown](blocked_list_lost_after_restart.md) only after the node's own start or a group's return.

**Fix.** It also does after a reconnection.

**Cost.** In an outage, a reconnected node refuses requests for several partitions until it has the lists, for at most 3 s.

**Test.** `simulation.TestLastNodeOfAFailedGroupRefusesABlockedPartitionAfterItReconnects`.
