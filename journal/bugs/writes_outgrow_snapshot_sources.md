# A rebuild never ends if the writes during it exceed its sources' free space (open)

**Found by** a review of [an earlier bug](snapshot_without_records_keeps_sources_full.md).

**Cause.** A source keeps every row and record that is written during a copy. If that fills its disk it withdraws, and each later copy meets the same limit.

**Tried.** [Three fixes](snapshot_sources_run_out_of_space.md) reduced the need to those writes, and halved the time of the copy. Two designs would remove the limit, and neither was built:

- Keep the snapshot, and refuse puts until it is copied. For a store of terabytes that stops a working group for hours, to restore a replica that it does not need in order to commit.
- Copy each range at a slot of its own, and let the receiver replay the records. That needs [a further mode of execution](../rebuild.md#rebuild).

**Test.** `storage.TestSnapshotEndsAlthoughTheWritesDuringItExceedTheFreeSpace` is expected to fail.
