# Transactions that read megabytes exceed a small memory budget (open)

**Found by** a model-run [test of memory](../memory.md).

**Symptom.** With a budget of 192 MiB, a burst of writes that each read 3 MB from another group took a replica to 346 MiB (one run).
Large reads exceed a budget of 128 MiB too.

**Causes,** from heap profiles and the resident memory outside the heap:

| Cause | State |
| --- | --- |
| A large stored result is one block, and a compaction held the next block of each of up to 60 overlapping tables. That took up to about 100 MiB. | Halved. A flush writes a tombstone before each such result, so a merge waits on a small block. Pebble's pool still hands a free large buffer to a small block, and then allocates another. |
| Reports and outputs grew value by value, and a record was copied twice on its way to its file. | Fixed. |
| One transaction has about ten copies on a node: values, report, message, frame, stored result, record, and the blocks of a flush and a compaction. A single transaction is always admitted, and the heap's limit is 42 MiB at the smallest budget. | Open. The send queue and the outputs no longer have their own. |
| The 6 MiB of unsent messages and the two reused batches of 12 MiB did not scale with the budget. | Fixed. |
| Scratch memory and a free list kept the values, reports and record of an applied transaction: 9 MB after one that moved 7 MiB. | Fixed. |
| The runtime stops returning free pages when its collector takes half of the CPU time, and a forced collection returns none. | Fixed. Above the heap's limit, a read or write of 1/32 of that limit waits for `debug.FreeOSMemory`. |
| A pull repeats a large report that is still on its way. | Open. |

Peak resident MiB with one region, two groups and a nearly empty row cache, on a host at a load of 40 to 100. Each figure is one run.

| Load | Budget | Before | After |
| --- | --- | --- | --- |
| 8 writers, results of 3 MiB, 20 s | 128 | 256 | 168 |
| | 192 | 353 | 191 |
| | 256 | 338, 378 | 241, 223, 234, 221 |
| | 1,024 | 637 | 586 |
| The same without cgo | 256 | 336 | 205 |
| 50 readers of 7 MiB, 6 s | 128 | 214, 266 | 208 |
| | 192 | 155, 158 | 174, 163 |
| 8 writers that move 7 MiB, 6 s | 192 | 212, 213 | 201, 215 |
| | 256 | 235 | 251 |

**Cost.** One tombstone per result of 128 KiB or more. The readers completed 63 and 69 reads instead of 108 and 102 at 192 MiB, for
an unknown reason, and 238 instead of 161 at the default budget.

**Tried, and not kept.**

| Change | Result |
| --- | --- |
| A fixed `M_MMAP_THRESHOLD` against fragmentation. All runs under "After" had it, except the last two of the writers at 256 MiB. | No difference |
| 1 MiB of unsent messages, no reuse of large scratch memory in execution, and no further copies of a large frame | At 128 MiB: 161 for the results, 151 for the reads and 173 for the moves |
| The same, and a forced collection before each step and large write while the heap exceeds its goal | At 128 MiB: 141, 116 and 170 |
| The same, with that collection only before a step with a large input | At 128 MiB: 150, 132 and 194. At 192 MiB: 202, 158 and 180 |

None reached 128 MiB. A second set of changes, the fourth to sixth rows of the first table and the two copies, was measured together at a budget
of 128 MiB: three alternating runs of 12 s, on a host at a load of 45 to 90.

| Load | Peak MiB before | After | Completed before | After |
| --- | --- | --- | --- | --- |
| 8 writers, results of 3 MiB | 141, 145, 152 | 130, 131, 133 | 25, 45, 24 | 26, 53, 83 |
| 50 readers of 7 MiB | 137, 150, 169 | 121, 119, 141 | 40, 55, 66 | 52, 73, 77 |
| 8 writers that move 7 MiB | 136, 144, 135 | 124, 120, 120 | 35, 40, 67 | 61, 108, 97 |

That is still no bound, and the row cache was nearly empty. A bound needs messages and frames that share their memory, and large results
that are stored in parts: Pebble alone held about 12 MiB of heap and up to 18 MiB outside it for those of 3 MiB.

**Smaller values.** Those of 40 KB [exceed a budget of 128 MiB too](medium_values_exceed_budget.md).

**Tests.** `TestMergeOfTablesLoadsOneLargeResultAtATime`, `TestLargeRecordIsCopiedOnlyIntoItsFrame`, `TestBuffersForLargeValuesDoNotGrowValueByValue`,
`TestExecutorRetainsNothingOfAnAppliedLargeWrite`, `TestUnsentBytesScaleWithTheBudget`, `TestQueueCopiesOnlyFramesWhoseBuffersAreReused`,
`TestOnlyRequestsThatAreLargeForTheHeapReleaseIt`. `TestWritesWithLargeResultsStayWithinTheMinimumMemoryBudget` is expected to fail. Its nodes also hold unsynced files on the heap, for the injection
of disk faults; the runs above did not.
With results of 3 MiB alone that test barely exceeded 128 MiB, so its 8 writers also put 3 MiB, beside 8 readers of 7 MiB. In 20 s such
a load reached 231 MiB with `GOMAXPROCS=4`, and 160 and 186 MiB on two cores, at a host load of 50 to 70. Each run exceeded the budget within 2 s.
