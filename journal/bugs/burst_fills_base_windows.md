# A burst fills the base windows with more work than their timeout allows

**Open.** Congestion shows only after a round trip, so the coordinators admit a fixed number of calls per group without evidence that it can serve them. If the group needs longer for those than the clients'
timeout, the last ones end with an unknown outcome. A retry with the same request ID resolves each. Smaller windows would make the backlog of a client's stall wait; see [the standing queue](../standing-queue.md#what-remains).

**Test.** `simulation.TestBurstLeavesNoOutcomeUnknown` is expected to fail.
