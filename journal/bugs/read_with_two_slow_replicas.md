# A read takes two attempts when two replicas turn slow

A model-run [review of the tests](../promise-audit.md) found it in the simulator. A read that is in flight when the disks of both its result regions
become slow was documented to take up to 4.6 round trips. With `-script-seed` 1 to 20, the slowest took 4.3 to 8.6, and over 4.6 with nine seeds.

**Cause.** Only two regions load the values of a read. The others pass it without a result, so the coordinator must stamp it again. It did that only after
a verdict or a timeout of 500 ms plus a round trip, and that timeout does not apply while a partition of the read is listed as overdue.

**Fix for the wait.** A small read is stamped once more when its pull is due, if one of its groups has no healthy replica in its result regions. The slowest
call of those seeds now takes 3.95 round trips. It costs at most one attempt per read, within the budget of re-stamps.

**What remained.** The second attempt exceeded 2.5 round trips. With the other three disks busy, a read took 4.6 and 4.8 in 2 of 80 seeds, with or without this fix.
Loading every read in all five regions would end that, at two and a half times the disk reads. The latency promise
does not cover faults.

**No regression.** The documented figure rose from 4.6 to 4.8 only because more seeds were run. Both versions were compared on seeds 1 to 40, with 2 s of the test's load.
The table has the median and the maximum of each seed's slowest call, in round trips.

| Added disk latency by region, ms | 83e5266 | With the fix |
| --- | --- | --- |
| 300, 300, 0, 0, 0 | 4.39, 12.31 | 3.65, 3.99 |
| 300, 40, 15, 15, 15 | 3.97, 5.15 | 3.18, 4.67 |

**Final fix.** Few reads [are still logged](../reads-without-the-log.md), so every region now loads the small ones, and the second attempt is gone.
`simulation.TestReadsInFlightWhenTwoDisksBecomeSlowKeepTheContract` passes with 2.2 round trips.
