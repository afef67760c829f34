# A replacement whose wall clock was 1.93 s behind dated its claim too early

**Found by** an independent, model-run test of [an earlier fix](claimant_wall_clock_admits_replaced_process.md). The replaced process had started 50 ms before its
replacement, and both peers restarted, one with an old disk. A commit was lost in 6 of 8 runs.

**Cause.** That fix ignored a lag of up to 2 s, but the comparison tolerated only 500 ms. The peers' restart then moved cluster time to the correct clocks.

**Fix.** [The age of the owner](invalid_wall_clock_admits_replaced_process.md), which no offset affects.

**Test.** The case "under 2 s" of `simulation.TestClaimWithAWallClockThatIsBehindExcludesTheEarlierProcess`.
