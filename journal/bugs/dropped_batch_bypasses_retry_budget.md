# The calls of a dropped batch were stamped again without the retry budget

**Found by** a model-run test of the core, which read the code after starved clusters had collapsed under retries.

**Cause.** A dropped attempt counted as certainly lost. But a relay drops only its own route, and the other may arrive, so a call could have several duplicates that no budget limited.

**Fix.** Only a call's first attempt is replaced without the budget, because the backlog of one stall exceeds it. A later drop takes from it, as a late notice does.

**Cost.** Without budget, the call waits for the pull of its verdict, and in a backlogged group until its timeout. In six simulated overloads, the unknown outcomes were nevertheless 2 to 17% fewer. It does not end [such an overload](restamps_sustain_overload.md).

**Test.** `coordinator.TestOnlyTheFirstDropOfABurstIsStampedAgainWithoutTheBudget`.
