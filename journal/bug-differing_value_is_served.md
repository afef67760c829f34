# A value that differs on one replica is served (open)

**Found by.** The project's own [journal](quarantine.md). A value that changed on one replica, behind valid checksums, is read in that region and copied until the scrubber reaches it.

**Cause.** Each region executes by itself and answers from its own copy. Replicas compare data only in the background.

**What was tried.** A model-run sweep damaged each file of a small closed directory, opened it and compared every row, result, record and log chunk with a model. It flipped bits, zeroed
sectors, moved pages within a file, and copied files over others of their kind. Only the last gave wrong answers, [for tables](bug-table_of_another_file.md). After that fix, 933 of 1,712 changes
were reported and the others were harmless.

What remains is damage in memory before a checksum is computed, or a change that recomputes one. By the format, so does a block of a table that is replaced by one of equal length from another table or offset
while the footer stays; the sweep did not hit that.

**What a fix needs.**

| option | why it was not built |
| --- | --- |
| Answer only when two regions agree | Every call would wait for a second region's result, and all regions would load a read's values. Reports between groups would need the same, which adds a wide-area hop to each step of a hot account's chain. |
| A checksum in each value, from the API to the read | It covers the memory of storage but not of execution, which computes sums. It changes the rows, records, reports and snapshots. |
| Checksums of table blocks that cover their position | Pebble has no option for it. It needs a transformation of every table read and write in the file system layer, and a new format. |

A wrong value also travels in reports to other groups. That normally reaches one replica there, in the same region, which its majority then outvotes. If other regions
have subscribed to the wrong replica's reports, a majority can take it, but [does not outvote the correct replica](bug-report_outvotes_correct_replica.md).

**Test.** `localcluster.TestValueThatDiffersOnOneReplicaIsNeverServed`, an expected failure.
