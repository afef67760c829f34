# A snapshot read returns a position below its minimum

**Fixed.** **Found by** a model-run test of reads with real processes. Of 200 snapshot reads through two nodes in turn, each with the previous position as `minPosition`, 97 returned a lower one. The values were right.

**Cause.** Only the slot of the minimum counted. The rest of a read's position is the ID of its node and a counter, which can be below those of another read in the same slot.

**Fix.** Such a read takes an ID above the minimum, with its node and counter in the low bits. Waiting for the next slot was not chosen: that takes up to 100 ms in an idle group, and never ends in an isolated region.

The first version repeated a position once 16,384 such reads had used up the IDs of a slot, which a model-run test of the fix reached in an isolated region. That read now needs the next slot.

**Tests.** `simulation.TestSnapshotReadsThatFollowEachOtherHaveAscendingPositions` and `wire.TestReadIDsAboveOneMinimumDiffer`. Every simulated snapshot read now has its whole position checked.
