# Storage: a write buffer and a row cache in front of Pebble

This describes format 2. [row-files.md](row-files.md) took the values out of Pebble, and replaced the key filter.

## Problem

At 120,000 trades/s on three groups, each node does the storage work of 40,000 trades/s: six reads, half of them of absent keys,
six writes, a vote log chunk and a slot record per trade. The goal was 10 µs of CPU per trade and region for all of it.
**That goal is missed: the result is 19 to 21 µs, against 81 to 89 µs for the earlier design** with the same memory.

## Method

    go test ./internal/server/storage -run xxx -bench 'Trades$' -benchtime 1x
    ... -item-bytes 1024 -accounts 700000 -rate 5000 -memory-mib 192     # "large": 2.3 GB of data

The benchmark runs for 90 s in real time on 333,000 accounts and a million items, chosen uniformly, with incompressible values. It
assumes 700 bytes of vote log and 600 of record per trade. CPU is that of the whole process less the generator's. The variants of one
table ran side by side on one disk; a range covers three runs on a 32-core virtual machine that ran nothing else. The page cache was
not limited. A run ends with level 0 uncompacted, so a longer one costs more.

On these machines a dependent load from 400 MiB takes 430 ns, an independent one 27 ns, and a read from Pebble about 60 µs: 3 µs for each
level that it passes, and the rest for the block. So the design avoids Pebble reads and overlaps the remaining cache misses.

## Design

- Writes go to hash-indexed arenas, which overwrite hot keys in place. A flush sorts once and ingests tables. Scans find
  unflushed rows through a chain per partition. The vote log holds everything since the last flush, so Pebble has no WAL.
- The row cache is separate. Before, the flushed arenas were the cache, and receipts, results and rewritten accounts pushed an item
  out within seconds. Rows are now updated in place, and a segment with removed rows is compacted before any row is evicted.
- A moved item and a receipt are both inserted and not read. They differ in their partition: the item's batch also updates a cached
  row of it, the buyer's balance. Only such insertions are cached, and those of a bulk load until the cache is first full.
- The duplicate check uses a set of 31-bit hashes per 256 ms of ID creation time. A Bloom filter's false positives would send a
  slot of 80 results to a worker too often, and it would need rebuilding as results expire.
- Slot records are written once, to their own files. The metadata in Pebble is their manifest, so one ingest commits both.

| variant | µs/trade | Pebble reads/trade | slots not read from memory |
| --- | --- | --- | --- |
| earlier design (c941419); it fell 13 to 23 s behind | 81 to 89 | 1.00 | 12% |
| **chosen** | **19.0 to 20.6** | 0.0007 | 0.03% |
| caching every insertion | 48 to 59 | 0.40 | 21 to 30% |
| without the result filter | 30 to 33 | 1.00 | 100% |
| without loading index words, filter blocks and rows 64 keys at a time | 22.0 to 23.7 | 0.0007 | 0.03% |
| 320 MiB, the earlier default, in place of 512 | 48 to 57 | 0.40 | 18 to 22% |
| with transparent huge pages | 17.7 to 19.3 | 0.0007 | 0.03% |

**The result depends on the data in use fitting the cache**, here 232 of 272 MB; when 7% of the reads miss, it more than doubles. Huge pages
gain 6%, but the first touch of one took 5 to 8 ms, which a reader would wait for, so the second release had them off ([now on](cpu.md#memory-latency)). These seven stores
saturated the disk: the vote log's p99.9 was 80 to 95 ms. One store flushes 590 bytes per trade and compacted 170 to 240.

Single runs on a busy host, each row against the one before:

| change | µs/trade |
| --- | --- |
| reference | 26.4 |
| key filter with 8 bits in a cache line, not 4 in a word: a quarter of the false positives, each of which found cold tables | 26.1 |
| prefetching consults only the index and the filter, without the mutex; a row's length in lines is in its index word | 25.2 |
| flushes skip compression if a sample of the values does not shrink | 24.6 |

What remains is spread out. Roughly: Apply 4 µs, flushes 3.5, compactions 3, reads 2, prefetching 1, the vote log 1.5, records 1, and
2 for waking the benchmark's goroutines. Reads and Apply are cache misses, and flushes and compactions are Pebble's cost per key.

## Keys

Results begin with a period of 16 s and only then with the shard. With the shard first, expiry would take one range deletion per
shard, and compactions to reclaim the space. The price is that a shard's results are about 20 ranges.

The migration from format 1 rewrites keys in place under new prefixes. A second database would need twice the disk and a restartable swap.

## Compactions and large data

A fixed threshold for level 0 is wrong for one of two workloads: with cached reads depth costs nothing, and with uncached ones
3 µs per sublevel and read. Pebble's threshold is therefore low, and the rate of compactions sets the depth. The rate rises with the
depth and with the reads that pay for it, and falls while the vote log's syncs are slow. That last rule was not measured by itself.

| variant, large | µs/trade | Pebble reads/trade | table bytes written/trade | vote log p99.9, ms |
| --- | --- | --- | --- | --- |
| earlier design, loaded in order of account | 190 to 227 | 2.32 | 13,900 to 14,300 | 28 to 36 |
| **chosen**, loaded in order of shard | **132 to 152** | 1.87 | 7,400 to 7,800 | 16 to 19 |
| loaded in order of account | 195 to 230 | 1.83 | 14,100 to 16,000 | 16 to 22 |
| eviction that ignores a row's size | 141 to 165 | 2.06 | 8,700 to 9,100 | 15 to 19 |
| `Get` for each key in place of one iterator | 135 to 159 | 1.87 | 7,500 to 8,100 | 15 to 18 |
| Pebble's value separation from 512 bytes, with the columnar blocks that it needs | 138 to 162 | 1.87 | 7,200 to 7,800 | 16 to 18 |

- Flushes write 1,520 of those bytes. **Nearly all of the gain here is from the order of the load**, which leaves 0.33 bytes to compact
  per byte loaded, not 1.7. At twice the rate for 180 s, write amplification reached 9, with level 5 at 1.6 GB above 2.4 GB.
- Value separation gained nothing, probably because ingested tables cannot refer to blob files, so values are separated only when
  a compaction rewrites them anyway. A value log outside Pebble would avoid that, and needs its own garbage collection; not built.
- A scan of one small partition reads a block from every sublevel: 380 to 620 µs directly after the default run, which is **worse**
  than the 170 to 290 before. Scans speed up compactions, and after 30 s of them one takes 25 to 36 µs.
- `BenchmarkQueue` scans for the head of a million entries while they are deleted. Covering runs of tombstones with range deletions,
  and flushing when a scan passes many unflushed rows, took the median from 25 to 1.3 ms and p99 from 78 to 10 ms (single runs, busy host).
  A scan holds no lock while it searches.

### In a cluster

**Both acceptance scenarios failed**, in three runs each on one host with one disk, without the final verification.

| scenario | trades without a result | course |
| --- | --- | --- |
| `skewed_data.toml`, of 1.8 million | 28,748; 96,592; 79,394 | Two runs had none in the first 26 s, with a median ratio near 1.08. The other lost CPU time to its host. |
| `extra/larger_than_memory.toml`, of 270,000 | 1,579; 8,658; 1,821 | None before the node was destroyed, and about 1,300 in the seconds around that, while its region had no node. |

The cause of the later failures was not established. The disk is the suspect: by the benchmark's figures 15 nodes would write 500 MB/s
of tables alone. Point reads therefore now earn 128 bytes of compaction per sublevel, not the 512 of the tables above, and that part
of the rate yields more to the vote log. With 800-byte items at 6,500 trades/s that cut compactions from 3,500 to 1,760 bytes per trade,
for 4% more CPU and 23 levels in place of 13 (single runs).

## Memory

- With cgo, glibc gave each thread an arena, and a block cache of 51 MiB took over 250. One arena lowered the benchmark's peak from
  826 to 611 and 624 MiB, of which about 120 are the Go heap, mostly the generator's.
- Without cgo the block cache is on the Go heap, and at a large budget it exceeded the heap's limit, so the collector never stopped. The
  limit now includes it and it is capped. At the default budget both builds cost the same, 18.1 and 18.3 µs.
- The bottom level's Bloom filters are not read. At 200 KB per table they would not fit the block cache of a large store.

## Earlier measurements

On 100,000 accounts, unpaced and without the vote log: Pebble alone, with its memtable and `Get`, cost 71 µs per trade where the first
version of the write buffer cost 21.5. Row-oriented blocks gained 5.2 µs over Pebble's columnar ones, and merging its 4 KiB writes
into 256 KiB gained 3.1. A single-level table index and a recursive sort by key parts gained nothing. Prefetch instructions
gained nothing over plain loads.

## Failures

- Crash images that keep a random half of the unsynced directory entries showed that Pebble can leave a manifest marker without
  its manifest. `guardedFS.Create` now syncs the directory before the marker is created.
- A full disk is handled below Pebble, by blocking and retrying the write. Pebble treats a failed manifest write as fatal, which
  would otherwise make the outcome depend on which file met the full disk first.
- `faultfs` must expose the real file descriptor: without one, Pebble turns each writeback hint into a full `fsync`.
- A flush synced its dozen files in turn. On a saturated disk that outlasted the write buffer, and Apply waited up to 0.9 s. They are
  now synced concurrently.
- A flush request that turned out to be obsolete restarted the periodic timer, so frequent scans kept the store from becoming durable.
