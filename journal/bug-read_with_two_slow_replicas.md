# A read takes two attempts when two replicas turn slow (open)

A model-run [review of the tests](promise-audit.md) found it in the simulator. A read that is in flight when the disks of both its result regions
become slow takes up to 4.6 round trips.

**Cause.** Only two regions load the values of a read. The others pass it without a result, so the coordinator must stamp it again.

**Fix.** None. Loading every read in all five regions would end it, at two and a half times the disk reads. The latency promise does not cover faults.

**Test.** `simulation.TestReadsInFlightWhenTwoDisksBecomeSlowKeepTheContract`, expected to fail.
