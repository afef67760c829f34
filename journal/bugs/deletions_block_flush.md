# Deleting keys still took a replica's last block

**Found by** an independent, model-run test of the [shrinker](deletions_fill_disk.md).

**Symptom.** While small keys were deleted from disks of 200 MiB, one replica reached 200 MiB and stayed there (1 of 3 runs). With another replica down, the group stopped.

**Cause.** The stuck replica's ordered index had 94 MiB of files, its peers' about 65. The shrinker had copied the entries of 13 tables of level 0 to the bottom level, except in a few
ranges that seemed to hold under 5% garbage. Those ranges kept all 13 files, so shrinking had used space instead of freeing it. After two passes, a flush took the rest and blocked with the shrinker's mutex.

**Fix.**

- A range's size includes its share of the files that it keeps, and a pass that has changed a range is followed by another.
- A flush takes the last space only after a pass that has shrunk nothing. If a view hinders the shrinker and the flush would leave under 1%, backups and snapshots release their views first.
- While a flush waits, the threshold of 5% falls as the index grows. Otherwise the garbage of a large index could exceed all free space and never be shrunk.
- Compactions continue while the shrinker waits for a view. One that lacks space deletes its output before its retry delay, not after.

**Cost.** On a disk under 2% free, a flush may wait for several passes. Under 1% free, a backup loses its cut before a write blocks.

**Tests.** Those in `storage/table_shrinker_progress_test.go`. None covers the order of the retry delay.
