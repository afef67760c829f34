# One slow wall clock put a claim before the earlier process's start

**Found by** an independent, model-run test of [the previous fix](bug-cluster_time_hides_claim.md), in 6 of 6 runs. After a power loss, a node restarted behind a partition.
Its replacement, with a wall clock 8 s to an hour behind, started with one peer and later committed with it. That peer returned with an old disk, the earlier process
completed the quorum of all replicas, and the commit was lost.

**Cause.** A starting bare majority follows its lowest wall clock. One error thus put both times of the claim behind.

**Fix.** If the median wall clock of the group may be over 2 s ahead of its own, a process claims with that upper bound. Correct clocks are unaffected.

**Cost.** While a replica is absent, one peer's clock that is ahead can date a claim ahead, which can [exclude a later process](bug-clock_error_excludes_process.md) until its restart.

**Test.** `simulation.TestClaimWithAWallClockThatIsBehindExcludesTheEarlierProcess`.
