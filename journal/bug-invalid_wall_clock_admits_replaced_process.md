# A replacement with a wall clock before 2020 dates its claim too early (open)

**Found by** an independent, model-run test of [the previous fix](bug-claimant_wall_clock_admits_replaced_process.md), with the same steps. It lost the commit in 7 of 7 runs.
It also confirmed the cost of that fix in 5 of 5: a peer's clock that was an hour ahead stopped a group until one process was restarted.

**Cause, from the code.** A wall clock before 2020 is ignored, so with one peer no majority of clocks bounds the median. The claim then has only cluster time, which is behind.

**Option, not tried yet.** Without a majority of valid wall clocks, use the highest valid one.

**Test.** `simulation.TestClaimWithAWallClockBefore2020ExcludesTheEarlierProcess` is expected to fail.
