# The last node of a failed group admitted requests for blocked partitions

**Found by** an independent, model-run test of group outages, in 3 of 3 runs. Two replicas of one group were down, and so was the third region's replica of another.
The surviving node admitted five transfers with a blocked partition, which blocked their other partitions too.

**Cause.** [The list of blocked partitions](blocked_partitions_unknown_in_a_region.md) was relayed only between the replicas of a group.

**Fix.** A node passes a list from another region on to the local replicas of blocked groups.

**Test.** `simulation.TestLastNodeOfAFailedGroupRefusesABlockedPartition`.
