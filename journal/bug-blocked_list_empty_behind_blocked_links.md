# A region admits requests for blocked partitions if its replica hears no peer (open)

**Found by** an independent, model-run test of group outages, in 3 of 3 runs; 83e5266 has it too. One group had no majority, and one replica of another lost
the links to its peers. A ready node of that region admitted five transfers with a blocked partition, which blocked their other partitions until the outage ended.

**Cause.** That replica stays active, and sends its region an empty list because it has no median. [Another region's list](bug-blocked_partitions_unknown_in_a_region.md)
is relayed only in place of a replica that is silent or not active.

**Options, neither built.** Its own list would lack every partition that was blocked after the links failed. Relaying every list to every region costs messages in the square of the number of
groups. A fix needs heartbeats that say which local replicas hear no majority.

**Test.** `simulation.TestBlockedPartitionIsRefusedBesideAReplicaThatHearsNoPeer` is expected to fail.
