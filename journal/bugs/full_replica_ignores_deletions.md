# A replica that had filled its disk stayed blocked after keys were deleted

**Found by** a model-run variation of the test of [deletions on full disks](deletions_block_flush.md), and by an independent, model-run test of rebuilds in which another program filled the disk.

**Symptom.** One replica had a smaller disk than its peers, so no write was refused and it took its last block. After 62% of the keys were deleted it was still `disk-full` (2 of 2 runs).

**Cause.** It had to apply the earlier puts before the deletions. It asked for no snapshot, because it had slots to execute.

**Fix.** After 10 s without space and without a flush, it asks its peers for the size of a snapshot, which needs no cut. If that fits in place of its store, and the store is
[redundant](snapshot_without_space.md), it discards the store and copies. That also ends any other state in which a minority cannot free its garbage.
The server decides this, so the simulator does not cover the trigger. A majority without any free block still needs space from the operator.

**Cost.** A whole copy, where freeing other files would have let the replica catch up from records.

**Tests.** `outagetest.TestReplicaThatHasFilledItsDiskRecoversOnceKeysAreDeleted`, `outagetest.TestRunningReplicaWithoutAFreeBlockResumesAfterKeysAreDeleted`.
