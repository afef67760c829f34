# A snapshot whose records were deleted kept its sources full

**Found by** `cold_steady` on ten machines with 24 GB of free space each, less than the documented twice a store's size. The group refused most trades for the last
350 s of the run, and its three remaining replicas were still full 8 minutes after the load had ended.

**Cause.** The snapshot pinned the sources' row files, which grew from 15 to 22 GB. Nearly full, the sources deleted the slot records that the snapshot needs, but kept its rows.
No source could then complete it. Two rules should have ended that, and each retry defeated both by asking for the empty remainder of every complete range:
the hashes of those counted as progress at the receiver, and the reads marked the source's view as being in use.

**Fix.** A source releases a snapshot once it lacks its records, which happens before it refuses writes. A receiver that has all ranges asks only for the records.

**Cost.** An independent, model-run test on real processes confirmed the failure and the fix. With two sources of which only one is nearly full, that one no longer verifies the other's rows: the rebuild
ended unverified after 55 s, where it had ended verified after 37. A later release would keep the verification, but lets the source refuse writes.

**Tests.** `storage.TestSourceReleasesASnapshotWhoseRecordsItHasDeleted` and `storage.TestCopyWhoseRecordsNoSourceDeliversStartsAgain`.
