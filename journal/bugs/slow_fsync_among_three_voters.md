# A slow fsync among three voters misses the contract

**Open.** With two replicas of a group down or paused, every decision needs the vote and the confirm of each of the others, so a slow fsync adds in full. Such a trade takes about 1.8 round trips
without one, and 2.7 with one of 150 ms. A commit must be durable on a majority, so only a faster disk or less background work on it helps; see [overlapping faults](../overlapping-faults.md#the-disk).

**Test.** `simulation.TestSlowFsyncAmongThreeVotersKeepsTheContract` is expected to fail.
