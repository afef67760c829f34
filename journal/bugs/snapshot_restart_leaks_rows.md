# Crashes of a snapshot's receiver filled its disk

Found by an independent, model-run test of rebuilds. A node copied one partition of 160 MiB to a disk of 400 MiB and was killed after each
120 MiB. Every start began the partition again and kept the earlier rows, until the disk was full.

**Cause.** A source splits its keys only at shards and tables, so a large shard was one range, and a range was ingested in one step. Only an
orderly failure removed the row files of an unfinished range.

**Fix.** The receiver ingests a range in parts of at most 64 MiB and resumes after the range's last key. Once per process it scans the
staged index and deletes the row files without an address in it. A resumed copy thus costs that scan and one round trip per finished range.
Splitting at the source would need a scan of its index before every snapshot.

**Test.** `storage.TestCopyOfOnePartitionResumesAfterCrashWithoutUnreferencedRows`.
