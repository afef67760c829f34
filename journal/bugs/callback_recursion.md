# A callback that resubmitted at MaxInFlight overflowed the stack

**Found by** an independent, model-run test of the clients.

**Symptom.** While a node was paused, a callback that called `CommitAsync` after each retryable error ended its process.

**Cause.** The callback of a refused call ran on the caller's stack.

**Fix.** One refusal at a time runs on its caller's stack. The monitor runs any other at its next tick, within 2 ms, and a timer does after
`Close`. A loop in place of the recursion would have blocked the goroutine that receives the results.

**Test.** `TestCallbackThatResubmitsAfterARefusalDoesNotRecurse`, `TestCloseDeliversDeferredRefusals`.
