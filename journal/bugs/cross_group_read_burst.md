# Small requests with large reads escaped admission

**Found by** an independent, model-run test of memory and overload.

**Symptom.** Without a fault, 400 writes of 200 bytes that each read 3 MB from another group took replicas to 1.6 to 4.1 GiB under a budget
of 1 GiB, and sent a majority into snapshots.

**Cause.** Admission charged a request its own size. What it read, and thus its reports, effects and result, was known only during
execution, when it could no longer be refused. The replicas' throttle covered only local values, and a slot is held in memory as a whole.

**Fix.** Each attempt carries a read allowance. A group in which the values, scans or stored result exceed it reports the attempt as
excluded, with the size. That depends only on decided state, so all replicas and the evaluator agree. The coordinator then queues the call
until it can reserve the size, and stamps it again. Programs of earlier releases have no allowance and replay as before. For such a backlog,
a replica also drops large reports of other groups while it is full, and pulls them later.

A fixed allowance would cost every large read a second round trip. So the calls in flight share a pool, and a single call gets the whole
limit of 8 MiB. A call that exceeds its share, at least 16 KiB, takes two round trips or more. Each program is 3 or 4 bytes longer.

Two earlier versions were worse. With the reservations in the window of large responses, which every coordinator has in full, 600 such
writes through six coordinators peaked at 763 and 1,177 MiB. A share per group that the coordinators divide gave 685 MiB, but took 30 s
instead of 21 (one run each, on a shared host). Refusing a queued call at the first sign of congestion refused 555 of those 600, so it now
waits until its timeout.

**Test.** `TestBurstOfLargeReadsCompletesWithBoundedBytesInFlight`, `TestAttemptOverItsAllowanceHasNoEffectInAnyGroup`,
`TestLargeReportsOfAnotherGroupWaitForRoomInTheBacklog`.
