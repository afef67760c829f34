# The cost of a trade in a steady state

## Problem

`scenarios/capacity.toml` asks for 120,000 trades/s on one 32-core host. The targets per trade, over all five replicas and after five minutes, are
150 µs of CPU time, 5 KB of disk writes and 2.5 KB between regions. **All four are missed.** [cpu.md](cpu.md) has the earlier steps.

Without verification, one run each, on 32-core AMD EPYC virtual machines that ran nothing else:

| build | load | data on | trades/s | µs | KB to disk | KB between regions | p99.99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| cfe76b2 | the scenario for 60 s | disk | 62,501 | 394 | 9.3 | 4.0 | ∞ |
| cfe76b2 | at 80,000/s for 50 s | disk | 57,549 | 378 | 9.3 | 4.1 | ∞ |
| cfe76b2 | the scenario for 30 s | tmpfs | 89,769 | 313 | 9.3 | 3.2 | ∞ |
| 3b5a87d | the whole scenario | disk | 52,923 | 413 | 9.4 | 4.0 | ∞ |
| 3b5a87d | at 80,000/s for 30 s | tmpfs | 79,962 | 259 | 9.4 | 2.7 | 1.56 |
| 3b5a87d | at 45,000/s for 330 s, with TLS | disk | 44,986 | 389; 464 and 389 in the last two intervals of 15 s | 10.0 | 3.8 | 5.46 |

The builds ran on different machines, and the later one has many other changes, so **these runs show neither a gain nor a loss.** Its machine's disk wrote 360 to 720 MB/s under overload.
Two further runs, of 5d7a8e2 on tmpfs, lost a quarter to a half of their CPU time to other tenants. They completed 20,905 of 75,000/s, and with TLS 58,487 of 95,000/s.

**The disk is the first limit, and the CPU the second.** The first machine's disk wrote 1.8 GB/s without syncs, but 600 MB/s under this load, so the scenario needs under 5 KB per trade.
A backlog then costs more per trade: on tmpfs, 22 µs went to the garbage collector, 17 to the evaluator, and 31 to reads and to the row cache, which lends its memory to the heap.

## Why 5 KB is out of reach

| bytes per trade and region | | content |
| --- | --- | --- |
| slot records | 755 | 413 of values, 167 of reports, 79 of the stored result |
| row files | about 420 | the same values, less the overwritten ones |
| vote log | about 400 | the request |
| flushed tables | about 220 | addresses, and the stored result again |
| compactions and collections | 100, formerly 220 | |

That is 9.5 KB for five regions, of which the first three rows hold the users' data. Keeping records only for a lagging replica would leave 5.7 KB, but the
change feed and a restore to an instant read them. Compression does not close the gap, since values and digests are random. Of the vote log, on a busy host:

| | size | ns per byte |
| --- | --- | --- |
| S2 | 80% | 2.2 |
| S2, then Huffman coding | 76% | 6.0 |
| Zstandard's fastest level | 76% | 10.9 |

## Where the CPU time goes

One server with the share of a node of that scenario, 40,000 trades/s, for 240 s on a busy Xeon host. Five regions pay the first five rows five times.

| µs per trade | before these changes | floor, by estimate |
| --- | --- | --- |
| compactions | 8.6 | 1 |
| garbage collection of rows | 4.7 | 1 |
| flusher | 5.3 | 2 |
| writer, with the records | 6.4 | 2 |
| execution and reads | 6.5; about twice that with three groups | 2.5 |
| API and coordinator | 13.5 | 5 |

Pebble alone takes 13 µs, which is 65 of about 280 in a cluster. A trade changes 4.9 of its keys. Each passes 2.7 compactions at 0.65 µs, and every collection
passes all keys through a merge of up to 30 sublevels. The rest of the profile is flat.

The run at 80,000/s on tmpfs, which ended before the first collection, had 68 µs of execution, 28 of the flusher, 24 of the transport, 22 of the writer with the records, 16 of cached reads,
16 of compactions, 16 of the API and the coordinator, 12 of ordering, 12 of compression and 11 of the scheduler.

## What each change gains

`BenchmarkTrades` for 330 s with 128 MiB of records, two builds side by side on three cores of a busy host, one run per row:

| change | µs per trade | compacted bytes | misses per trade |
| --- | --- | --- | --- |
| Separate files for active rows; collections take all nearly empty files; later refreshes; filters skipped; the sort and varints below | 25.6 to 22.6 | 220 to 101 | 0.17, 0.16 |
| A new cached row takes a removed one's memory; filters are not computed while they are skipped | 23.1 to 22.2 | 104, 100 | 0.16 to 0.12 |

The changes of one row were not run apart. These were:

| change | gain by itself |
| --- | --- |
| No Bloom filters at all, for 300 s | 29.7 to 28.1 µs. Not kept in that form: a store with many ordered reads has a shallow level 0, whose filters fit the cache and save disk reads. |
| The flush sorts integers | 140 to 100 ns per row in a loop, and 250 to 100 with a common prefix of 12 bytes. A cluster's profile showed no gain with short keys. |
| Varints of versions, 8 bytes at a time | 37 to 8 ns to encode and decode one |
| A group that stores no result gets 6 bytes of the request ID and no digest; no output budget without a get or scan | 24 of a trade's 333 bytes with three groups, by arithmetic |
| The client's buffers have a size for each power of two | gRPC's pool zeroed 1 MiB for a message over 32 KiB: 4% of the load generator's profile. Not run again. |

## What failed, and wrong guesses

- **Stored results were expected to load the compactions.** Their tables mostly expire in level 0, and they are one key in six.
- Slower compactions, doubling per 10 sublevels instead of 6: 28.0 µs against 28.1. Collections and scans paid what compactions saved.
- A branch-free merge sort gained another 20 ns per row, which is 0.2% of a trade. Not kept.
- **The writer and the flusher do not limit one group.** At 178,000 to 199,000 attempts/s they took 2.8 to 3.1 and 2.0 to 2.9 µs, and execution 3.6 to 4.1. They stay single goroutines.
- **Fork-join execution still costs more CPU time** than one core, while it drains a backlog: 9.0 to 11.5 µs per attempt against 7.6 to 10.1, for 287,000 to 376,000
  attempts/s against 155,000 to 270,000, in three runs on a busy host. Only steps of 512 attempts fork. A process cannot tell cheaply whether the host has idle cores, so that stays.
- Go's profiles of a periodic load alias with the kernel's tick: one binary's writer had 3.2 or 4.3 µs, with equal totals.

## What is left

| change, none built | by estimate |
| --- | --- |
| An ordered index of our own, whose merge knows addresses and counts garbage exactly | 45 µs |
| A batch that is compressed once; only without TLS, and with more bytes between regions | 10 µs |
| A second route only after a missing acknowledgement | 1.2 KB between regions |
| The requests for read bounds in frames that leave anyway; they add 12% of frames | 3% of the CPU time at low rates |
