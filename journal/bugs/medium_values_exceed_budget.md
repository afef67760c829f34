# Values of 40 KB exceed a memory budget of 128 MiB (open)

**Found by** an independent, model-run test of a group's outage.

**Symptom.** With values of at most 40 KB, nodes reached 140 to 211 MiB during the recovery from the outage.
Two further runs had three regions, two groups and 300 concurrent calls, some with such values. The highest peaks were 135 and 132 MiB before any fault, and 144 and 151 MiB after all nodes
were killed and one group returned 12 s late. Both histories were correct.

**Cause.** gRPC buffers up to 128 KiB for each stream outside any pool, and the roles and the store make about ten copies of each admitted value. At this budget the connections
take half of the heap, and the executable 39 MiB. [The fix for the default budget](../memory-bound.md) does not suffice here, because the reserve of 16 MiB is less than the copies of one burst:
700 clients with 3 calls each reached 209 MiB in 10 s, and 201 before it (one run each).

The table is from before that fix. It has the peak resident MiB of a cluster of one node after 5 s of transactions that each get one value and put one. The node and its clients shared two cores
of a loaded host. Each figure is one run.

| Clients | Concurrent calls of each | Values of 40 KB | Of 100 bytes |
| --- | --- | --- | --- |
| 300 | 4 | 134 | not run |
| 500 | 4 | 174 | 99 |
| 700 | 1 | 150 | 105 |
| 700 | 3 | 195 | 106 |
| 900 | 1 | 168 | 115 |
| 1,400 | 1 | 225 | 135 |
| 1,400 | 4 | 275 | 139 |

So 1,400 busy clients exceed this budget even with small values, although it allows 1,536 connections.

**Test.** `memorytest.TestValuesOf40KBStayWithinTheMinimumMemoryBudget` is expected to fail. It has 700 clients with 3 calls each, and no outage.
The bug showed in 80 of 80 runs of at most 3.3 s: 20 each on 2 and on 32 cores, with and without cgo.
With three such tests on the same two cores, it showed in 30 of 30 runs; the slowest took 11.3 s.

Two other loads were not kept. 300 calls of 4 clients reached only 111 to 133 MiB in 8 s, also with a short pause or a crash of a group. 1,400 clients of two groups, which
started while the others were still being created, exceeded the budget in 80 of 80 runs, but took up to 57 s on two cores.
