# A queued bulk call outlived its timeout

Found by an independent, model-run test. A timeout of 200 ms took 1.2 to 2.1 s.

**Cause.** Only the head of the queue was checked.

**Fix.** The flow sweeps its queue at the earliest deadline, at the cost of one pass per expiry.

**Test.** `TestBulkCallTimesOutBehindCallsWithLaterDeadlines`.
