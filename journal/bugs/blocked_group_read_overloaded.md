# Reads of a blocked group were `OVERLOADED`

**Found by** the model-run [release checks](../release-checks.md). A group waited for an operator. Every node answered writes with `UNAVAILABLE`, and strict
reads with "the node has no capacity for more reads". The fourth release answers both with `UNAVAILABLE`. The outcome, `NOT_COMMITTED`, is correct.

**Cause.** The replicas are connected, so they report their lag, and the group counts as congested. `admitLocalRead` tested the capacity before `startStrictRead`
called `findUnavailability`. With a majority of the replicas stopped, the code was `UNAVAILABLE`.

**Fix.** A strict read without capacity calls `findUnavailability` before it waits or is refused, as a write does.

The same test of capacity refused snapshot reads, which need no quorum. They now ignore the congestion of a group whose frontier has stood still for 400 ms. The echoes of its replica still limit their rate.

**Tests.** `coordinator.TestStrictReadOfABlockedGroupThatLagsIsUnavailable` and `TestSnapshotReadOfABlockedGroupThatLagsIsNotOverloaded`.
