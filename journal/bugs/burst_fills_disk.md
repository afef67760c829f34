# A burst of small adds filled every disk

**Found by** an independent, model-run test of memory and overload.

**Symptom.** 3,000 concurrent adds to one integer with a payload of 1 MB filled a disk of 500 MiB, and writes did not resume.

**Cause.** Each add rewrites the payload. A deferred slot keeps the effects of all its attempts until the last resolves, and nothing bounded
their sum.

**Fix.** The [read allowance](cross_group_read_burst.md) bounds what one coordinator's attempts in a slot rewrite. The same burst left
190 MiB in use and the node serving (one run).

**Test.** `TestBurstOfLargeReadsCompletesWithBoundedBytesInFlight`, `TestCallsThatAwaitAReservationAreBoundedAndEndWithoutEffect`.
