# A region admitted requests for blocked partitions if its replica heard no peer

**Found by** an independent, model-run test of group outages, in 3 of 3 runs; 83e5266 has it too. One group had no majority, and one replica of another lost
the links to its peers. A ready node of that region admitted five transfers with a blocked partition, which blocked their other partitions until the outage ended.

**Cause.** That replica stayed active, and sent its region an empty list because it had no median. [Another region's list](blocked_partitions_unknown_in_a_region.md)
was relayed only in place of a replica that was silent or not active.

**Fix.** A replica without a median sends its region no list, and says so in its heartbeats. Each node tells its group for which groups it lacks a list, and gets those relayed.
It passes them on to the local nodes that hear no majority, so the isolated replica also refuses such requests as a coordinator.

**Rejected on paper.** The replica's own list would lack every partition that was blocked after the links failed. Relaying every list to every region costs messages in the square of the
number of groups.

**Cost.** One byte per heartbeat without faults.

**Test.** `simulation.TestBlockedPartitionIsRefusedBesideAReplicaThatHearsNoPeer` asks all three nodes of the region every 50 ms for 11 s after the links fail.
