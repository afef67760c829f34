# A group's outage beyond the retention expires the token of a connected consumer (open)

**Found by** a model-run reading of the code.

**Symptom.** On real processes with a retention of 10 s, one of two groups was down for 35 s. A consumer that took 15 ms per transaction then got 605 of 811, and `TOKEN_EXPIRED`.
Without the outage it got all 870. One without that delay got all 986 despite the outage. Each case ran once.

**Cause.** The whole feed waits for the group. The others keep their records meanwhile, but only because that group needs them. Once it has caught up, they delete all that exceed the retention, read or not.

**Why it stays.** A reader could pin records as a catch-up does. Any client with read access could then fill the disks and extend the erasure bound, and the manual promises that no consumer extends the retention.
Keeping the records for one more retention after the outage would avoid the first, but needs a stored time, a second size budget and a new share of the erasure bound. Neither was built.

**Test.** `storage.TestRecordsOutlastTheOutageOfAnotherGroupUntilTheFeedHasReadThem`, expected to fail.
