# A node of over 2.2 TB could not be rebuilt

**Found by** a copy with all sizes divided by 1,024. It failed at the limit of 65,536 row files. The equivalent of 1.8 TB got 58,541 row files and 29,211 tables where its source had
5,095 and 1,004, and a server on it used two cores while idle.

**Cause.** Each part of 64 MiB closed two row files and a table. The collector listed all files for every step, the file monitor checked all in every second, and the first measurement
of the top-level indexes listed all tables for each table. That measurement also took Pebble's 0 for a virtual table at face value.

**Fix.** Writers of row files span ranges, and size their files by the snapshot's total. A failed step leaves garbage only in a file that has ingested rows, and ends that file.
A large snapshot has 2,048 ranges, each ingested whole, or part by part after a failure. The collector has running totals. The monitor checks 256 files per second, so at 4 TB it
finds a deleted file within a minute instead of a second. The measurement reads each table's file once, and lists 2,000 tables per second.

**Wrong guess.** At first each range made its own steps smaller after a failure. That state ended with each call, so a link that always failed within a step copied nothing.

**Result.** With sizes divided by 16,384, the copy of 4 TiB has 4,085 row files and 2,530 tables. Its source has 5,961 row files; its tables are not scaled.
The idle store uses 0.7 to 0.8% of a core (`BenchmarkIdleCopy`, two runs).

**Test.** `storage.TestCopyOfFourTerabytesHasFewFilesAndIdlesWithFewOperations`, `lsm.TestTopLevelIndexOfAVirtualTableIsCounted`.
