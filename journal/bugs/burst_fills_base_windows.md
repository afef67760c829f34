# A burst filled the base windows with more work than its timeout allows (reduced)

**Found by** runs of `hot_overload.toml`: 5,000 to 35,000 trades of the first second of its burst timed out with an unknown outcome.

**Cause.** Congestion shows only after a round trip, so the coordinators admitted 30,720 calls per group without evidence that it could serve them. That is about a second of work.
They read the group's load only every 100 ms, and hedges could fill each window twice. Later, a call was admitted to any window with room, also behind a queue that was older than its timeout.

**Fix.** A group's [budget for bursts](../burst-budget.md) is 3,072 calls plus its sustained load, and follows every view. A hedge gets no extra room during a burst. A congested window refuses a call that cannot finish.

**Result.** Real processes had 2,999 to 8,922 unknown outcomes in four bursts, instead of 22,369 to 122,618. The simulator then showed two further causes: [an overflow of the evaluator](chain_outlasts_burst.md), which is fixed,
and [a saturated network thread](restamps_sustain_overload.md), which is open.

**Cost.** A step of the load beyond that budget waits a round trip for its window.

**Tests.** `simulation.TestBurstLeavesNoOutcomeUnknown`, `coordinator.TestBurstWindowStaysSmallWhileCallsWaitAlthoughTheLoadDecays` and
`coordinator.TestCallThatCannotFinishInACongestedQueueIsRefusedAlthoughThereIsRoom`. `simulation.TestOverloadOfTheNetworkThreadEndsWithItsBurst` is an expected failure for the rest.
