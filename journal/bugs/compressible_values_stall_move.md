# Compressible values stalled a move

**Found by** a model-run test of topology changes. With 400 sparse bitmaps of 512 KiB and 32 incompressible values, a change that needs 10 s stood still for over 90 s, without a reason in its status.

**Cause.** A listing has only the compressed sizes. The mover multiplied them by the highest recent ratio, so one incompressible value counted as gigabytes, and the flow waited minutes for them. Nothing corrected that.

**Fix.** No estimate exceeds the largest value. The difference between a transfer's estimated and real size is settled with the next transfers, in both directions, so the flow pays for the real bytes.

Two more kinds of data could abort every move, and were found in the code:

- The halves of a transfer that exceeded the read limit counted as failed. At a low rate, the wait for their turn exceeded the abort timeout. They now wait like any other keys.
- A listing of stored results read their values without a bound, within a timeout of 5 s. A page now ends after 32 MiB.

**Cost.** None measured. The change took 13 and 15 s on a busy host, and 18 s with incompressible values.

**Tests.** `placement.TestCopyFollowsItsRateWhateverTheCompressionOfItsValues` and `storage.TestListingOfLargeResultsEndsItsPageEarly`.
