# A snapshot read saw a part of a finished restore

**Found by** a model-run test of backups.

**Symptom.** A region was cut off during the load. After `restore` had succeeded, a snapshot read there found 10 of the 40 balances of one transaction.

**Cause.** The command opens each node through the admin service, whatever its replica has executed.

**Fix.** A node raises the minimum position of every snapshot read to the restore's end slot. That slot was a reading of cluster time, and is now that of a strict read in every group.

**Cost.** In a restored cluster, two small allocations for each snapshot read without a later minimum position.

**Test.** `identity.TestSnapshotReadsFollowTheEndOfARestore`, `backup.TestRestoreEndsAtASlotThatFollowsItsWritesInEveryGroup`.
