# The sources of a rebuild ran out of space

**Found by** a review of [an earlier bug](snapshot_without_records_keeps_sources_full.md), and reproduced on five separate machines: 7.2 GB of values of 16 to 64 KiB, 600 trades and 11,400 reads per second,
disks limited to 200 MiB/s, and 4 GB free on each source. Three of the four sources withdrew, and the fourth completed an unverified copy.

**Causes.** Until a copy ends, a source can delete neither the row files of its cut nor any later record. Three things made that need larger than the writes themselves.

1. A collection that was running at the cut, or began in the next 20 s, went on copying rows whose files it could not delete. That took more space than the new rows did.
2. The copy yielded to a congested disk, down to a quarter of its rate, so it was slowest when the writes were most.
3. Afterwards, collections followed each other for 15 s while a short view kept their victims. Their copies caused a shortage, which deleted the records of the catch-up and refused puts.

**Fixes.** A collection drops the victims that a snapshot pins. A source whose free space is less than its live rows serves at the full rate. Near a shortage, a late collection
copies at most a third of the spare space beyond its usual amount, and none starts before the last victims are deleted.

| build, one run each | copy, s | healthy after, s | verified | sources that deleted pinned records |
| --- | --- | --- | --- | --- |
| before | 79 | 97 | no | 3, during the copy |
| with 1 and 2 fixed | 47 | 64 | yes | 4, during the catch-up |
| and the limit on a collection's copies | 41 | 52 | yes | 1 |
| and the victims' space counted as free, which was not kept; other machines, 0.4 GB less free | 40 | 51 | yes | 4 |
| **with the wait for the victims,** on those machines | 40 | 51 | yes | none |

The other four regions had a p99.99 of 3.7 to 5.3 in the first run, and 1.8 to 2.0 in the last, on other machines.

**Cost.** On a disk with less free space than live rows, a rebuild competes with the trades at up to `snapshot_rate_mib_per_s`.

**Tests.** `storage.TestCollectionCopiesNoRowThatASnapshotPins`, `TestSnapshotYieldsToACongestedDiskOnlyWhileTheFreeSpaceExceedsTheRows`, `TestLateCollectionLeavesSpaceForTheWritesDuringIt` and
`TestCollectionNearAShortageWaitsForTheDeletionOfTheLastVictims`. [What remains](writes_outgrow_snapshot_sources.md) is the writes themselves.
