# CPU per trade

## Problem

The target is 150 µs of server CPU per trade in `scenarios/capacity.toml` (120,000 trades/s, 15 servers on 32 cores), or 0.4 of what fc8c833
needs. **It is missed: a trade takes about 200 µs at 90,000 trades/s, and the host saturates near 105,000.** On the test machines a miss beyond L2
costs 150 to 400 ns, the first touch of a 4 KiB page 14 µs, a loopback send 12 µs and a thread wake-up 30 to 50 µs. Every figure below is from a
single run on a shared host; `docs/performance.md` has the repeated ones.

## Roofline

Per trade, summed over all 15 servers, from 12 s of `capacity.toml` at 90,000 trades/s. A trade comes with 0.06 reads, and is evaluated 10.2
times: in about two groups, in five regions. Its request is about 330 bytes. The floors are estimates.

| resource | floor | fc8c833, at 50,000/s | now |
| --- | --- | --- | --- |
| CPU | about 55 µs: 22 for sends, 17 for one miss per key access in each region, 11 for evaluation, 5 for copies | 390 µs | 203 µs |
| frames | 0.25 at one per stamping period and neighbor | 1.8 | 0.6 |
| bytes to peers | 3.3 KB; 5.3 with the second route | 6.9 KB | 7.6 KB |
| disk bytes | 4.2 KB: the request once per region, and the flushed state | 12.6 KB | 8.9 KB |
| allocations | 0 | 155, 38 KB | 7.1, 21 KB |

| share of the CPU | µs | what would remove it |
| --- | --- | --- |
| execution, of which 15 µs evaluate | 51 | Evaluating once per region instead of once per participant. |
| the store's write buffer and row cache | 50 | Mostly cache misses: a key is looked up for its prefetch, its load and its write. A handle from the first would serve all three. |
| sockets | 23 | Fewer bytes. Batches travel twice. |
| flushes | 14 | |
| vote log | 11 | |
| scheduler | 10 | `wakeups.md` |
| evaluator | 8 | |
| ordering, coordinator, API and the rest | 36 | |

None of those remedies is tried. Two more limits appeared before the CPU's:

- **The disk.** 15 servers on one virtual disk need 1 GB/s at 120,000 trades/s. On one benchmark machine it gave 650 MB/s, syncs took 61 ms, and
  admission held the cluster at 76,000 trades/s. `skewed_data.toml` writes 22 KB per trade, and fails the same way after 32 clean seconds, with syncs of 74 ms.
- **A backlog costs more per trade.** Its tasks are cold, its buffers outgrew the size that was reused, and the heap reached its limit, where the
  collector took 47% of the CPU. The cluster then completed 25,000 of 120,000 trades/s. A heap of 4 GiB was the first guess and was worse, for its page
  faults. Smaller burst windows (`overload.md`) and reuse of larger buffers, made together, raised that to 107,500.

The sections below describe the first release. `roles.md`, `wakeups.md` and `storage.md` have the steps since.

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
