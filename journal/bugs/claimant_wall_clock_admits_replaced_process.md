# One slow wall clock put a claim before the earlier process's start

**Found by** an independent, model-run test of [the previous fix](cluster_time_hides_claim.md), in 6 of 6 runs. After a power loss, a node restarted behind a partition.
Its replacement, with a wall clock 8 s to an hour behind, started with one peer and later committed with it. That peer returned with an old disk, the earlier process
completed the quorum of all replicas, and the commit was lost.

**Cause.** A starting bare majority follows its lowest wall clock. One error thus put both times of the claim behind.

**Fix.** At first, a claim took the group's median wall clock if that might be over 2 s ahead. That missed two cases and [stopped a group](peer_wall_clock_excludes_process.md).
[The age of the owner](invalid_wall_clock_admits_replaced_process.md) has replaced it.

**Test.** `simulation.TestClaimWithAWallClockThatIsBehindExcludesTheEarlierProcess`.
