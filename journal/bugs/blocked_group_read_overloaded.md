# Reads of a blocked group were `OVERLOADED` (open for snapshot reads)

**Found by** the model-run [release checks](../release-checks.md). A group waited for an operator. Every node answered writes with `UNAVAILABLE`, and strict
reads with "the node has no capacity for more reads". The fourth release answers both with `UNAVAILABLE`. The outcome, `NOT_COMMITTED`, is correct.

**Cause.** The replicas are connected, so they report their lag, and the group counts as congested. `admitLocalRead` tested the capacity before `startStrictRead`
called `findUnavailability`. With a majority of the replicas stopped, the code was `UNAVAILABLE`.

**Fix.** A strict read without capacity calls `findUnavailability` before it waits or is refused, as a write does.

**Open.** The same test of capacity refuses snapshot reads. They need no quorum, so `findUnavailability` does not apply: they should be served, which needs a
signal of congestion that excludes the lag of a blocked group.

**Tests.** `coordinator.TestStrictReadOfABlockedGroupThatLagsIsUnavailable`. `TestSnapshotReadOfABlockedGroupThatLagsIsNotOverloaded` is expected to fail.
