# A call with a lost verdict never got its read allowance

**Found by** a model-run reading of the coordinator, and reproduced in its unit test only.

**Symptom.** 100 writes each read 1 MiB, and the verdicts of their first attempts were lost. All ended with `NO_RESULT` at their timeout,
without any further fault.

**Cause.** A call awaited a reservation only once all its attempts were known to be excluded. A replica keeps a verdict for 500 ms, so a lost
one can stay unknown. Each further attempt then had the same insufficient share.

**Fix.** The verdict of the latest attempt suffices. The earlier one may have committed, so such a call is never refused: it stays in the
queue, or is stamped again if that is full, until its timeout. All 100 writes get results.

**Cost.** If the earlier attempt is only slow, the call may get one needless attempt, which is a duplicate.

**Tests.** `TestCallsWithALostVerdictGetReservations`, `TestCallWithALostVerdictThatAwaitsAReservationIsNeverRefused`.
