# Why the vote log's syncs took 100 to 700 ms

## Problem

`skewed_data` and `peak_faults` failed in seconds whose longest fsync had 100 to 700 ms. The suspects were a journal commit behind unsynced writes, file growth, deletions, and a limit on throughput.

## Method

A temporary wrapper of the file system logged every write, sync and deletion by kind of file, beside the device's counters every 50 ms. A probe ran 15 logs, each with a sync every 2 ms, beside bulk writes or deletions.
The virtual disk has ext4 **without a journal,** mounted with `discard`, so the first suspect could not apply. A file system with a journal was not measured.

| beside the probe's logs | longest sync, ms |
| --- | --- |
| 400 MB/s of appends for 2.5 s; of overwrites | 9; 3 |
| 2,000 MB/s of appends for 2.5 s | 16 |
| On another, shared host: 400 MB/s of appends for 12 s; of overwrites | 28; 16 |
| There, deleting files of 573 MB; of about 200 MB | **156; 45 and 46** |
| There, deleting files of about 200 MB in steps of 4 MiB | 14 and 14 |

So growth costs little, and a short burst is absorbed. Under a scenario's sustained load, however, the disk had episodes of seconds in which it wrote 450 to 780 MB/s and every sync took 50 to 100 ms.
That looks like a limit of the physical host; a guest cannot see which.

## Three causes in the server

- **Flushes were bursts.** Their pacing followed CPU time, so large rows were written at about ten times their mean rate. Three of the four worst syncs of `skewed_data` followed 200 ms in which rows took 380 MB/s, against a mean of 110.
  Every cut also ended the pacing, on all replicas at once. A flush now takes half of its interval, by bytes, or keeps ahead of the write buffer.
  A longer one was rejected because it holds the mutex that a collection needs. The [pacer](background-pacing.md) was rejected because it reacts only after the queue has formed.
- **Deletions.** The fourth followed the deletion of about 60 MB of tables. Row files have up to 1 GiB, so this grows with the store. A deleted file is now truncated in steps, unless a link or a descriptor still refers to it.
  The directory is synced first, since a crash could otherwise restore a truncated record file. The figures above were measured without that sync.
  Recycling would avoid the discards, but erasure and the space budget would have to know of each pool.
- **`Apply` waited for the records' previous writeback.** By arithmetic, 512 KiB per 60 ms is 9 MB/s, and these scenarios need 12 and 19 per node. So a slow disk also made execution fall behind; `execution_queue` was the main cause of late trades in the first run below.
  The writeback now runs beside `Apply`. Reading that code also showed that it could take a write error from a concurrent sync of the same descriptor; a mutex now orders them.

## Results

On 32-core virtual machines that ran nothing else, without verification, in the order of the rows. The first three runs had another machine and an earlier commit. The three changes were not run apart.

| build | scenario | p99.99 (limit 1.75; 2.5) | late trades | without a result | log syncs, p99.9 and maximum, ms |
| --- | --- | --- | --- | --- | --- |
| before | `skewed_data` | 3.26 | 2,110 | 0 | 66, 156 |
| before, with every flow of the pacer at its maximum | `peak_faults` | 2.27, 3.23, 4.25, ∞ | 200,356 | 24,136 | |
| before | `peak_faults` | 2.31, 3.68, 4.19, 7.81 | 80,388 | 0 | |
| after | `skewed_data` | 3.52 | 4,796 | 0 | 59, 156 |
| before | `skewed_data` | 3.92 | 7,976 | 0 | 71, 244 |
| after | `peak_faults` | 2.25, 2.80, 3.32, 4.28 | 38,346 | 0 | 78, 303 |
| after | `skewed_data` | 2.72 | 619 | 0 | 61, 171 |

**All runs failed, and the ranges overlap. The guess that an even load would end the episodes was wrong.** The bursts of rows before the worst syncs fell from 380 MB/s to at most 222, but several
of those syncs now followed no burst at all, at 270 to 430 MB/s. Other windows of 10 s had the same load and no sync above 7 ms. What remains is the disk, or the mean volume for it; a run with a disk per node would separate them.
`execution_queue` still led one run, so the wait in `Apply` was not its only cause.

The pacer stays: the one run without its shared rate was the worse one. `cold_data` passed its one run, before these changes, with 1.41.

## The disk without the store

The earlier probes were too short. This one ran for 45 s per row on three machines with the same kind of virtual disk: 15 logs with a sync every 2 ms, beside 15 even writers of files of 32 MiB.

| bulk writes | longest sync on each machine, ms | seconds with a sync above 40 ms |
| --- | --- | --- |
| none | 47, 26, 49 | 2, 0, 2 |
| 400 MB/s to new blocks | **1,249, 429, 1,960** | 29, 22, 16 |
| 400 MB/s to new files, with as much deleted in steps | 332, 21, 123 | 21, 0, 3 |
| 200 MB/s of the same | 107, 39, 39 | 8, 0, 0 |
| 400 MB/s of overwrites | 51, 15, 33 | 3, 0, 0 |
| 800 MB/s of overwrites | 138, 27, 76 | 29, 0, 15 |

**So the volume of writes to new blocks suffices, without any burst or deletion.** The disks are probably provisioned thinly.

With a disk per node, [15 stores](store-sizes.md) flushed, compacted, collected and deleted at about 50 MB/s each for 30 minutes. In the intervals of 2 s in which a machine lost under a quarter of a core to its host,
18 of 2.9 million syncs exceeded 128 ms. Those with over 50 MB of deletions had 2 of 0.6 million, so no more than the others.

Recycling row files would turn appends into overwrites, and was not built. A store must still grow to its limit of garbage, which `skewed_data` does not reach in its 90 s, and its records and vote log are recycled already.

## The bytes

Written per trade by all replicas, during the measured load:

| kind of file | `skewed_data`, five regions | `cold_data`, three | `peak_faults`, five |
| --- | --- | --- | --- |
| slot records | 9,341 | 4,412 | 3,499 |
| row files, with collections | 5,448 | 5,034 | 2,043 |
| vote log, with its padding; new segments | 2,259; 232 | 1,015; 51 | 1,678; 75 |
| flushed tables | 1,120 | 831 | 1,089 |
| compactions | 879 | 991 | 425 |
| point index | 207 | 257 | 232 |

**None was removed.** The records are the largest in a cached store. They hold each moved value twice, in the source's report and in the target's write, and [the change feed needs them](steady-state-cost.md#why-5-kb-is-out-of-reach).
The log's padding, a page per sync, is about 680 bytes of `skewed_data`'s 19,500 by arithmetic, and does not grow with the rate.
