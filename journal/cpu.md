# CPU per trade

## Problem

The target is 150 µs of server CPU per trade in `scenarios/capacity.toml` (120,000 trades/s, 15 servers on 32 cores). **It is missed, and the
scenario fails.** On the test machines a random memory access takes 670 to 1,060 ns, the first touch of a 4 KiB page up to 14 µs, a loopback send
12 µs and a thread wake-up 30 to 50 µs.

One run each on a 32-core AMD EPYC virtual machine that ran nothing else, without verification. a070201 has the
[row files](../docs/storage-format.md#row-files) and the changes under [Memory latency](#memory-latency), but neither the
[overload fix](#overload) nor [compression](cross-region-bytes.md).

| load | 236bde6 | a070201 |
| --- | --- | --- |
| `extra/fee_account.toml`, 50,000/s | p99.99 1.25, 263 µs | p99.99 1.25, 256 µs |
| `capacity.toml` at 85,000/s for 30 s | 82,620/s, 224 µs, refusals in 7 s | 79,731/s, 240 µs, refusals in 8 s |
| `capacity.toml` for 45 s | 66,370/s, 362 µs | 67,742/s, 362 µs |

**The disk is probably the first limit.** At 85,000/s both builds hold a maximum ratio of 1.2 to 1.6 until votes begin to wait, with a third of the
cores idle on average. At 120,000/s both settle at 590 to 600 MB/s of writes, of the 1,070 MB/s that the rate needs; an earlier run on such a machine gave
650 MB/s, with syncs of 61 ms.

## Roofline

Per trade, summed over all 15 servers. A trade comes with 0.06 reads, and is evaluated 10.2 times: in about two groups, in five regions. Its request
has 267 bytes, and its groups' parts 333. The floors are estimates. The last two columns are the runs at 85,000/s, their overloaded seconds included.

| resource | floor | fc8c833, at 50,000/s | 236bde6 | a070201 |
| --- | --- | --- | --- | --- |
| CPU | about 55 µs: 22 for sends, 17 for one miss per key access in each region, 11 for evaluation, 5 for copies | 390 µs | 224 µs | 240 µs |
| frames | 0.25 at one per stamping period and neighbor | 1.8 | 0.63 | 0.61 |
| bytes to peers | 3.3 KB; 5.3 with the second route | 6.9 KB | 7.8 KB | 9.9 KB |
| disk bytes | 4.2 KB: the request once per region, and the flushed state | 12.6 KB | 9.1 KB | 8.9 KB |
| allocations | 0 | 155, 38 KB | 8.0, 24 KB | 9.9, 30 KB |

The profile of c8e4465, with three regions of two groups at 25,000 trades/s on 8 cores:

| part | share | what would reduce it; none is tried |
| --- | --- | --- |
| row cache, write buffer and point index | 17% | One lookup per key instead of three; a dense point index in huge pages. |
| execution, of which a quarter evaluates | 17% | Evaluating once per region instead of once per participant. |
| flushes, compactions and comparisons | 15% | Results in the slot records only, not also in Pebble. |
| sockets, with compression | 12% | Fewer frames. |
| ordering, coordinator and network role | 10% | |
| gRPC and the API | 8% | Larger batches from clients, which cost latency. |
| vote log and slot records | 7% | Writing records only while some replica lacks their slots. They are about 45% of the disk bytes, by estimate. |
| scheduler | 7% | `wakeups.md` |
| the rest | 7% | |

## Memory latency

The profile is flat, and most of its lines wait for memory. Nanoseconds per random access to 600 MiB, in groups of 64, one run on a busy host:

| access | 4 KiB pages | after a sleep of 1 ms | huge pages | after a sleep of 1 ms |
| --- | --- | --- | --- | --- |
| each depends on the last | 668 | 1,063 | 326 | 552 |
| independent loads | 62 | 191 | 19 | 88 |
| prefetch instructions | 41 | 187 | 14 | 94 |

Successive runs of one binary on one machine took from 178 to 345 µs per trade, so they cannot resolve a few percent. Three builds therefore ran in one
cluster, each as one region of two servers, at 25,000 to 28,000 trades/s on 8 cores, with their regions rotated. Regions with the same build differ by
up to 2%. This reverses two findings of the first release, below: huge pages and prefetch instructions do help.

| change, against the build before it | CPU time, by run |
| --- | --- |
| the heap in huge pages (9a1c724) | −1.9, −3.6, −4.2, −5.6% |
| the row cache and write buffer too (efd6f84) | −0.9, −1.1, −3.1, −3.1% |
| prefetch instructions instead of loads in the store (369089a) | −3.3, −3.5, −4.1, −5.9% |
| tasks prefetched before each stage (76f84d3) | −3.3, −3.6, −3.9, −3.9, −4.4, −5.4% |
| task memory pooled by size class (c593e6a) | none without a backlog |
| checksums without tables, and calls prefetched (41d1d30, 5774df0) | +1.9, +0.2, −1.9, −1.9%; the 1% of `castagnoliShift` left the profile |
| a slice instead of an array pointer in the point index (1fa5c6d), with 4ecf1ff | −1.4, +2.5%; the nil check, which loaded the array's first word, left the profile, where it had 3.5% |
| **all of these** | **−10.7, −11.3%** |

The first touch of a huge page takes 7 ms on these machines. The store's writer therefore faults in the next ones before it takes the mutex. A growing heap
has no such protection. The point index keeps small pages: with the kernel's default set to `always`, a node took 1,064 instead of 839 MiB.

| tried and not kept | CPU time |
| --- | --- |
| Profile-guided optimization | −1.2, −1.8, −2.0, −3.1%. `go build` would compile every dependency a second time, also for each test that starts servers, and the profile goes stale. |
| A tick of 2 ms | −3.1 to −5.7% in six runs. It delays each hop by another 0.5 ms on average, and the median has nothing to spare. |
| Writes to the store every 40 ms; paced frames 4 ms apart between regions and 1.7 ms within one | none |
| No prefetch of rows from disk, with cached data | +3.3 to −2.9% |
| Records dropped from the page cache after 2 MiB, so that the next writes reuse those pages | +1.5 to +2.2%; `pwrite` did not get cheaper |
| A random flush threshold, so that replicas do not flush together | no change in latency or refusals, on four machines |

The fixed cost is still about 0.4 cores per node, against a target of 0.2: 60 nodes that shared 20,000 trades/s used 23.7 cores. The load generator with its
clients takes 26 µs per trade at 85,000/s, as before; huge pages for its garbage changed nothing measurable.

## Overload

An overload costs more per trade, so it completes less than the capacity. In one full run of `capacity.toml`, 236bde6 completed 25,000 trades/s with 47% of the
CPU time in memory management. That did not recur in the shorter runs above. With six servers on 8 cores and up to 70,000 trades/s offered, the collector took 5 to 7%.

- A backlog allocated its tasks anew, because only 16 slots' memory was kept. They took 2.5 KB per trade near saturation, and 1.3 KB beyond it in a later run with one group fewer.
- Frames of over 256 KiB outgrew the reused buffers and were copied again by the transport: 26% of the allocated bytes. Frames now end at 96 KiB (a070201).
- Admission makes a group's backlog come and go about every two seconds. Its replicas are not in phase, so some were always slow, and got substitutes,
  result copies and hedges. A group's median queue delay now counts for a while longer (463b275).

Completed trades/s, and in parentheses the times that a node was found slow in 20 s, on four 8-core machines:

| regions × groups, offered | before | without a cap | before, again | capped at 120 ms (463b275) |
| --- | --- | --- | --- | --- |
| 3 × 2, 70,000/s | 39,729 (128) | 43,806 (14) | 41,220 | 44,173 (27) |
| | 35,866 (116) | 39,712 (6) | 33,387 | 37,674 (25) |
| 5 × 2, 30,000/s | 22,240 (235) | 25,016 (30) | 21,691 | 24,152 (87) |
| | 18,284 (218) | 20,094 (34) | 18,943 | 20,833 (95) |

The cap is a precaution: slow nodes in most regions fill the other groups' backlogs, which must not excuse them.

## Cores per node

c8e4465 with one group on five shared machines, TLS and tunnelled links. The servers were pinned to some of their machines' five cores, and the rate rose
every 10 s. One run each, without verification; p99.99 of the worst region:

| cores | highest step within the contract | the next step |
| --- | --- | --- |
| 1 | 20,000/s: 2.27 | 24,000/s: 2.75 |
| 4 | 60,000/s: 1.79 | 72,000/s: refusals |

The factor of three is the target, but the steps allow 2.5 to 3.6. With 100,000 to 116,000/s offered, the four cores completed about 50,000/s.

The sections below describe the first release. `roles.md`, `wakeups.md` and `storage.md` have the steps of the second.

## Earlier steps

| change | result |
| --- | --- |
| the first cluster, at 10,000 trades/s | 1,911 to 1,993 µs per trade |
| fewer thread wake-ups | see `wakeups.md` |
| attempts parsed and their keys loaded on arrival; 4-core machines, 50,000/s offered | 30 µs of `Flush` per attempt, 26,452 trades/s |
| attempts kept encoded until delivery, with no early load; this run also had the tick-driven loop | 21 µs, 38,090 trades/s |
| a huge-page heap, on some regions of one run | 121 to 145% CPU per node, against 130 to 161%; the ranges overlap, so it was later removed |

## Cache misses

The profile was flat, but its lines were all first accesses to a task, an entry or a map bucket: a task waits some milliseconds
between stages, and has left the cache by then. Four builds ran side by side, each as one region of three servers. The host was
overloaded and every build refused load, so the rates differ, and fixed costs favour the faster builds.

| build, cumulative | µs per trade | trades/s |
| --- | --- | --- |
| before | 99 | 20,117 |
| tasks prefetched 16 at a time and allocated in one piece, a flat partition table, no search for overdue reports unless a group is late | 86 | 22,863 |
| no S2 search in data that shrinks by under a third; real prefetch instructions and huge pages in the row cache | 81 | 24,120 |
| write batches and record buffers reused | 77 | 25,781 |

The full scenario, with 2 to 3 cores of other load. The second build also has a few protocol changes. One second of a server's
profile is 7.5 µs per trade.

| | before | after | cause |
| --- | --- | --- | --- |
| µs per trade | 441 | 390 | |
| trades refused | 58,210 | 0 | |
| median and p99.99 ratio | 1.51, none | 1.19, 4.13 | |
| event loop, s | 34.1 | 29.0 | |
| `Run`, `Deliver`, `collectSlots`, `CompleteWrite` | 7.5, 6.2, 3.0, 1.4 | 5.1, 4.0, 2.2, 0.8 | prefetching, the partition table |
| `pullReports` | 0.9 | under 0.3 | the early exit |
| records and vote log | 4.5 | 2.2 | less S2, for about a fifth more bytes |
| background marking | 1.5 | 0.5 | reused batches and tasks |
| row cache reads and writes | 4.5 | 4.7 | **no gain** from prefetch instructions and huge pages |
| Pebble seeks | 5.0 | 6.3 | untouched |
| transport `Poll` and `Send` | 8.3 | 9.7 | untouched |

On an otherwise idle host the final build took **418 µs, against 422 before**, so that gain in total CPU is not confirmed. Its
median ratio was 1.07 and its p99.9 ratio 1.70; 1,899 trades were refused, all in the first second, and no later peak passed 1.8.

Wrong guesses:

- A single-level index for flushed tables showed no gain, and its 256 KiB blocks are the likely reason why peak memory with a small
  block cache rose from 351 to 433 MiB. Removed.
- Growing one record buffer with `append` kept every outgrown array alive: 59 MiB during a bulk load. A full buffer is now replaced.
- False positives of the key filter were suspected, but it has over 100 bits per key here. Pebble reads are of items that receipts,
  results and deletions have pushed out of the row cache, which holds about 12 s of writes.

What remains, in order: system calls (8.5 s), Pebble seeks, and prefetches that wait for memory (3.9 s). Not tried: a larger row
cache now that the heap is smaller, a second chance for rows that were read, and records without other groups' values.

## Large values

A request of 150 bytes can read 8 MiB, and the backlog counted requests. 1,000 concurrent reads of one 1 MiB value took a node to
4,160 MiB, and one request for 1,024 such values loaded them all before it failed. The store now omits values past 1 MiB per
batch, and a task loads them and builds its report only while the backlog has room (`large_values.go`). The first case then peaked
at 610 MiB. The oldest slot must stay exempt, or groups could deadlock, so **many large reads in one slot are still unbounded**:
100 concurrent writes that also read 8 MiB each reached 2,856 MiB.

## Data larger than memory

`scenarios/extra/larger_than_memory.toml` puts five nodes of 2.3 GB each on one disk and rebuilds one. **It fails its latency checks.**

- One load stalled for good. Flushes waited at 48 sublevels, but Pebble starts a compaction by the depth of overlap, which a load
  in key order does not raise. Flushes now wait by Pebble's own measure, and only while a compaction runs.
- The rebuilt node was killed for lack of memory while it caught up. A task takes about 5 KB, was charged 1.7, and a whole answer of
  9,000 tasks was accepted into a full backlog.
- Unpaced compactions, the snapshot and uncached reads (100 µs of CPU each) compete for the disk. The table shows pacing and the
  corrected charges together; regions that kept their node are counted.

| run | median ratio | trades without a result | rebuilt node |
| --- | --- | --- | --- |
| before, ended at 72 s | 2.6 to 3.2 | 19,510 of 173,000 | killed |
| after | 1.35 to 1.41 | 5,695 of 216,000 | alive, up to 472 MiB with a budget of 384 |

The rebuilt node had not caught up when the load ended, its region refused requests meanwhile, and the final read failed with such a
refusal. The replicas' checksums were equal in the end. Its live heap stayed above the runtime's limit. Loading took 41 s before, and
46 and 89 s in two runs with pacing. Separate disks were not tried.

## Restart time

`BenchmarkOpen`, on a memory file system, from `Open` to the first read: 3.3 ms with 64 MiB of data, 4.3 ms with 512 MiB and 10.4 ms
with 4 GiB. That is about 2 ms per GiB, probably for Pebble's list of tables. The vote log to replay covers the last flush
interval, whatever the size.
