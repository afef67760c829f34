# A late batch among three voters misses the contract

**Open.** With two replicas of a group down, one NO excludes a batch. Its coordinator learns that after a round trip, and the second attempt takes up to 2.03, so the calls in that batch
take about 3.0. The calls behind them stay under 1.9. [Split votes](../split-votes.md#what-remains) has the floors, and the rule that would include such a batch.

**Test.** `simulation.TestLateBatchAmongThreeVotersKeepsTheContract` is expected to fail.
