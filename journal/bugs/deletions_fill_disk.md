# Deleting small keys filled nearly full disks

Found by an independent, model-run test of full disks. With 2 million receipts on disks of 300 MiB, deleting them raised the disk use until
a majority had no free block, and the cluster stopped.

**Cause.** A compaction of level 0 rewrote up to 128 MiB, but a `disk-full` node had 24 MiB for it, so no tombstone or replaced address left the
ordered index. Collections added index entries that their space limit did not count.

**Fix.** The sizes of the tables and of the base level follow the disk's size, and compactions run at full speed as it fills. A shrinker
replaces one table's key range at a time by its live entries, which needs room for that table only. Flushes and collections wait for it.
Disks under 12.5 GiB get more and smaller tables, and a nearly full disk does more I/O.

Pebble's `IngestAndExcise` removes a range before it publishes the new table, and ignores snapshots. A replacement therefore waits until no view
exists, and excludes reads for that moment. A range deletion with the live entries was rejected: it lands in level 0 and needs the same compaction.

**Tests.** `storage.TestDeletingSmallKeysEndsLowSpace`, and the others in `table_shrinker_test.go`.

The first version of that test deleted too few keys, and passed without the fix. It now fills the disk with rows that are mostly key and deletes 60% of them,
and failed in 3 of 3 runs without the fix.

It also failed in 2 of 25 runs with it. The tables of level 0 span all ranges, so the shrinker needs more space until it has passed them all. It gave up on such ranges below half of the
low-space bound, and on all below a quarter, where a failing compaction leaves the disk. It now accepts growth down to a quarter, and writes its table down to a sixteenth. Flushes also wait
for compactions while level 0 exceeds a quarter of the free space; that alone left 1 failure in 19 runs. With both, 200 of 200 passed.

The conversion from format 2 waits for manual compactions with the same deadline as [erasure](erasure_starves_under_load.md), so it cannot starve either.
