# A strict read of a blocked group can be `OVERLOADED` instead of `UNAVAILABLE` (open)

**Found by** the model-run [release checks](../release-checks.md). A group waited for an operator. Every node answered writes with `UNAVAILABLE`, and strict
reads with "the node has no capacity for more reads". The fourth release answers both with `UNAVAILABLE`. The outcome, `NOT_COMMITTED`, is correct.

**Cause.** The replicas are connected, so they report their lag, and the group counts as congested. `admitLocalRead` tests the capacity before `startStrictRead`
calls `findUnavailability`. With a majority of the replicas stopped, the code is `UNAVAILABLE`. By the source, the same test of capacity refuses snapshot reads.

**Option.** If a strict read has no capacity, call `findUnavailability` in `admitLocalRead`. That makes the test's read `UNAVAILABLE`. It changes the course of
simulated seeds, and was found too late to repeat those.

**Test.** `coordinator.TestStrictReadOfABlockedGroupThatLagsIsUnavailable` is expected to fail.
