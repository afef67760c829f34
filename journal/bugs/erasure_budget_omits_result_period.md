# The budget of a short erasure bound omitted the removal of expired results

**Found by** a model-run reading of the code. It was not reproduced.

**Cause.** A stored result can repeat a deleted value. After the request window it stays for the rest of its period of 16.4 s, and until the next flush. With `erasure_bound_s = 120`,
the window and two periods of the erasure pass left only 10 s for that, so a slow pass could have exceeded the bound.

**Fix.** The period is shortened to leave that time: from 40 to 34 s with a bound of 120 s. Bounds above 257 s are unaffected.

**Test.** `storage.TestErasureBoundCoversAStoredResultAndTwoPeriods`.
