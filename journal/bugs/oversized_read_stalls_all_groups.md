# One read above the limit moved gigabytes between the groups

**Found by** a model-run test at the stated limits.

**Symptom.** With 16 groups, one `get` of 1,024 values of 100 KB made the nodes send each other 5 to 6 GB. Most groups committed nothing for up to 6.5 s, and the read often ended as `OVERLOADED`.

**Cause.** The limit of 8 MiB applies to the sum of all groups, but each group had an allowance of up to 8 MiB, and sent its values to every other one before any knew the sum.
A snapshot read had no allowance, so its coordinator received up to 8 MiB per group.

**Fix.**

- Only the home group evaluates a read, so the others get a report of one byte instead of one of 1 KiB or more. That needs no new version.
- From version 6, the allowances of a request that could exceed the limit (several groups, and a scan or over 8 keys) total 8 MiB until an attempt has measured its reads. A group above its allowance
  reports a measurement: its versions and its size. If the sizes exceed the limit, all participants fail the request in that attempt. Otherwise it runs again with a reservation, as before.
- A snapshot read has the same allowances, and raises those of the groups that exceed them.

The read now fails after 0.1 s. With 22 groups, oversized gets and scans sent 1 to 5 MiB each, as strict reads, snapshot reads and writes (one run each).

Failing the call at the coordinator, from the sizes of an excluded attempt, was rejected: a failure has the keys' versions, and that of a write must be stored for its retries.

**Cost.** A program flag in version 6. A valid request whose values in one group exceed 8 MiB divided by its group count takes one more attempt.

**A regression of the fix.** A model-run test stopped all replicas of a group with one read that got three values of 1 MiB twice. Execution counted the repetitions of values that it had not loaded, and
so loaded none for a measurement. The report counted only those of loaded values, found the allowance met, and panicked. It now gets both sums, so it is equal on all replicas whatever they have loaded.

**What remains.** All of it is linear in the group count.

- Every participant of a write needs the values that it reads: a write with gets of 4 MB in 22 groups sent 90 MiB. At version 5, an oversized write still sends up to 8 MiB between each pair of groups.
- In the log, each group scans up to the limit before the sum is known. 1,024 scans of 9,000 short keys took 5 s with 22 nodes on 8 busy cores, and 12 such callers were mostly refused. No unrelated put was.
  Ending the scans at the allowance would cost a valid request up to five more attempts.

**Tests.** `TestRepeatedGetsOfValuesThatAreNotLoadedAreMeasured`, `TestOversizedReadOfManyGroupsSendsLessThanTheLimit`, `TestLargeReadOfManyGroupsSendsItsValuesOnlyToTheHomeGroup` and `TestMeasurementsFailARequestOnlyIfTheirSumExceedsTheLimit`.
