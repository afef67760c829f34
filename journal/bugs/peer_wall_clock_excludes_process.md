# One peer's wall clock stopped a group after a lost disk

**Found by** an independent, model-run test of [an earlier fix](claimant_wall_clock_admits_replaced_process.md), in 5 of 5 runs. The group waited until one process was restarted.

**Cause.** While a replica was absent, a peer's clock that was an hour ahead dated a claim. The next process of that node, with an empty disk, seemed to precede it.

**Fix.** A claim no longer uses the wall clocks of peers. [The age of the owner](invalid_wall_clock_admits_replaced_process.md) covers what they were for.

**Test.** `simulation.TestWallClockOfAPeerDoesNotExcludeTheNextProcess`.
