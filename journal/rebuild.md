# Outages, rebuilds, erasure and scrubbing

All figures are from one shared 32-core virtual machine, at a load average of 15 to 140. CPU times and counts are
comparable within a table. **The effect on the commit tail was not measured on a quiet host.**

## Retention of slot records

**Problem.** 256 MiB of records covered about 30 s at peak, so a reboot cost a snapshot of terabytes. An hour at 15,000 trades/s is
24 GB, and a tenth of a 4 TB disk is thousands of files. The metadata listed every file as JSON in every flush, a start compared
every file name with every other, and the first read of a file scanned all of it.

| option for the list of files | why not, or result |
| --- | --- |
| one Pebble key per file | A further tiny table in flushes, and range deletions. |
| a catalog file, rewritten when a file is finished | Small enough, but the block index needs a file of its own anyway: millions of blocks per day do not belong in memory. |
| a footer in each file | A reused file is longer than its contents, and a start would open every file. |
| **an index file whose name is the extent** | A start is one directory listing. Only the name must be durable. The previous file's last slot in the name shows a gap. |

`go test ./internal/server/storage -run xxx -bench 'Record(Append|Read)' -benchtime 1x`, three alternating runs, 450 incompressible
bytes per trade. The first three rows are single runs.

| | before | after |
| --- | --- | --- |
| metadata with 6,400 files | 324 KB per flush | 213 bytes |
| start with 6,400 files | 4.2 s | 0.04 s |
| page cache after writing 811 MB | 811 MB | 5 MB |
| append to new files, µs of CPU per trade | 0.53 to 0.77 | 0.55 to 0.59 |
| append to reused files | 0.36 to 0.46 | 0.53 to 0.57 |
| uncached catch-up read, MB/s (the write rate is 6.75) | 389 to 424 | 785 to 869 |
| uncached read of one slot, µs | 514 to 577 | 204 to 261 |
| cached read of one slot, µs | 105 to 124 | 115 to 149 |

Appends did not get cheaper. One write per batch gains nothing visible, and evicting a finished file costs about 0.15 µs per trade
when the file is reused, probably because its pages are allocated again. That is the price of leaving the page cache to the tables.
Halving the block to 32 KiB did not make a cached read of one slot faster either. `O_DIRECT` was not tried: at most 0.5 µs is left to gain.

## Rebuild

**Problem.** A source pinned the records after its snapshot for 60 s. The receiver needs them for the whole copy and the catch-up after
it, so a large store under load never finished. And one TCP stream carries one window per round trip: 19 MB/s.

| option | outcome |
| --- | --- |
| Pebble's files from one peer, in several streams | Cheapest in CPU, but one peer bears all the load, and its loss discards hours. A checkpoint also pins every table that compactions replace, up to the size of the store. |
| each range at whatever slot its source has, then replay | Needs no cut, but the store is inconsistent until the last range's slot, and every record must be idempotent. Execution would need a mode for that. |
| **rows as of a common cut** | Any peer can serve any range. A Pebble snapshot pins only the overwritten versions, and the copy arrives fully compacted. |

Ranges come from table boundaries and shard boundaries, not from shards alone: one shard of the target data set is 10 GB. Records and
deferred attempts differ between replicas, so one peer sends them all. A future cut needs a quorum and no deferred attempt, and a
rebuild must not depend on either; hence the fallback to one peer's applied slot.

`-bench 'Snapshot$'`, 2 GB of 180-byte rows, 64 MiB/s per source, one run each. The kernel had no netem, so the benchmark delays the
bytes itself and limits each stream to a window of 4 MiB; slow start and loss are not modelled.

| sources | streams each | round trip | MB/s |
| --- | --- | --- | --- |
| 1 | 1 | 190 ms | 19 |
| 1 | 6 | 190 ms | 63 |
| 4 | 6 | 190 ms | 223 |
| 4 | 6 | none | 244 |

Both ends together used 11 s of CPU per GB. One stream reads 111 MB/s from an uncached source. With five processes at 8,000 trades/s, an emptied replica of 3 million items copied its
snapshot in 5.6 s, 2.2 s of them the wait for the cut, and was healthy 3 s later. The other regions' worst p99.99 ratio was 2.10 during
the rebuild and 2.31 before it: the host's noise hid any effect.

**Pins follow progress, not use.** Renewing a pin at each record read would protect only the peer being read, and the receiver could not
switch. So the receiver reports to all peers. A report without progress renews nothing, or a replica with a stalled disk would fill
the others' disks. For the same reason a nearly full disk overrides pins: all sources fill together, and the group would stop.

Two races, both now tests. A first source that failed before the others had cut ended the transfer and canceled their cuts; a test
found that by failing intermittently. And a cut that completed after the fallback would have replaced the snapshot being copied.

## Timeouts of a rebuild

**Problem.** After a pause of 25 s, with a retention of 10 s, 140 MiB of data and 1 MiB/s, 37 transfers in a row failed. Execution was held only
while a peer's "compacted" answer was believed, which was 10 s. It then deferred its way past the snapshot's slot, and the sources released the copy.
Now the driver says when a transfer has failed, and the hold ends only when records arrive or the peers show that none are missing.
`localcluster.TestPausedReplicaInstallsASlowSnapshot` finishes no transfer within two minutes on 236bde6. The other limits:

| limit | could it fire during progress? | now |
| --- | --- | --- |
| stream write, 30 s | Yes: one deadline covered a chunk of 1 MiB or more. | One per 64 KiB. |
| stream read, 30 s | Yes: the source waited for the rate of a whole chunk before it wrote any. | It paces every 128 KiB. |
| lease, 10 minutes | Yes, within one range, if the progress reports timed out on the same link. | Every chunk renews it. |
| wait for sources to return | Yes: it assumed the configured rate, so a short outage discarded hours on a slower link. | At least the time that the copy has taken, up to the lease. |
| request for records, 1 to 4 s | Yes, which repeated the request. | Each part of 256 KiB renews it. A single part that takes longer is still requested twice. |
| queued record frames, 2 s | Yes. | Only if the connection has taken no frame for that long. |
| common cut, 10 s and 30 s; unacknowledged data, 30 s | No: they bound a wait in which nothing is sent. | Unchanged. |

The staged database did ignore the limit on open files: it had Pebble's default of 1,000, and the streams and their tables were in no budget.

## Erasure

**Problem.** A deleted value stayed in records for at least 28 minutes, and in four other places without any bound: a table whose
range gets no writes, the tail of a reused record file, the tail of a vote log segment, and the last record file of an idle node.

Encrypting with expiring keys does not help, because live values would have to be re-encrypted, which is the same rewrite. Zeroing
reused files doubles their writes; replacing them once per quarter of the bound is rare. The default is 30 days because
a pass may rewrite the store: 4.6 MB/s for 4 TB, against 139 MB/s for a bound of one day. Leases and backups take precedence over the
bound, since a rebuild that cannot finish is worse; a metric shows the delay.

`DB.Compact` alone is not enough. It leaves a bottom table with nothing above it, and that table holds two versions of a key if a
snapshot was open when it was written, which scrubbing makes common. Each step therefore first ingests a deletion of range keys,
which overlaps everything and changes nothing. The first test passed without that, because its one tombstone among three rows made Pebble
compact the table by itself; with 100 more rows it fails without it.

## Scrubbing

| option | outcome |
| --- | --- |
| a running checksum per shard, updated by writes | Needs every old value on the commit path, and never reads the data at rest. |
| whole shards per round | A view would be held for 40 minutes per 10 GB shard. |
| **spans of 1 MiB, at a cut every 15 s** | Bounded work per round. A span's end depends only on its shard's rows, so one fault does not implicate later shards. |

The hash includes the key after the span; without it, an extra row between two spans goes unnoticed. Stored results are left out: they
expire long before a pass returns. Hashing costs 2.3 s of CPU per GB, 1% of a core at 4 MiB/s.

A cut used to request a flush, on all replicas at the same instant. Now it only fixes where the next flush ends, and each replica
flushes at its own time. While flushes are periodic that adds none. While a full write buffer starts them, the first version still
flushed the remainder at once: 93 flushes in place of 71, for 24 cuts in simulated time, and 73 after the fix. That spacing was a lucky
one; on average a cut must add half a flush in that regime. (The simulated time had to go: Pebble pools channels, which
`testing/synctest` does not allow to leave a test.)

`BenchmarkTrades` at 15,000 trades/s for 50 s, with background work added for the experiment. The four variants ran side by side,
three times; the log's p99.9 follows the host's load and not the variant.

| background work | ingests | µs of CPU per trade | p99.9 of the log's sync, ms | peak MiB |
| --- | --- | --- | --- | --- |
| none | 17, 17, 17 | 24, 30, 20 | 21, 71, 64 | 639 to 677 |
| a scrub round every 5 s, three times the real frequency | 24, 24, 23 | 27, 33, 22 | 20, 57, 72 | 656 to 666 |
| serving a snapshot at 64 MiB/s | 19, 19, 18 | 59, 62, 38 | 22, 61, 72 | 907 to 919 |
| an erasure pass every 15 s | 32, 27, 26 | 38, 51, 32 | 23, 62, 77 | 584 to 601 |

So a cut adds about two thirds of a flush at this rate, or 15% more flushes at the real interval. Removing that needs a view that reads
the write buffer. Serving takes 0.3 to 0.5 cores, and 250 MiB in this benchmark, which has no heap limit as a server has; the scan passes
through Pebble's block cache, whose evictions are the likely source.
