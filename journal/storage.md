# Storage: a hashed write buffer in front of Pebble

## Problem

At 50,000 trades/s on three groups, each node does about 80,000 point reads/s, most of them of absent keys, and 100,000 writes/s.
The goal was 10 µs of CPU per trade and region. **That goal is missed: the result is about 21 µs, against 71 µs for plain Pebble.**

## Method

    go test ./internal/storage -run xxx -bench TradeMix -benchtime 1000000x

A trade is 5 reads, 6 writes and 1,200 bytes of slot record, on 100,000 accounts and 300,000 items with incompressible values. CPU
is that of the whole process, flushes and compactions included, less the generator's. The variants of one table ran once each, side
by side, on a 32-core virtual machine with a load average of 20 to 29. Differences under 1 µs are noise, and tables are not
comparable with one another.

## Design

| variant, 700,000 trades | µs/trade | Pebble reads/trade | table bytes written/trade |
| --- | --- | --- | --- |
| Pebble alone: `Get`, sorted batches, Bloom filters, no WAL, 64 MiB memtable, 192 MiB cache; slot records not stored | 71.2 | 5 | 1,539 |
| chosen design | 21.5 | 0.35 | 752 |
| the same without the in-memory key filters | 26.9 | 2.35 | 752 |
| the same with 1.3 GB of data (4 times the budget; the page cache was not limited) | 69.6 | 2.03 | 3,786 |

The last row starts directly after the load, so it includes the load's compactions.

- Writes go to hash-indexed arenas outside the Go heap, which overwrite hot keys in place and remain as the row cache after they
  are flushed. A flush sorts once and ingests tables. Scans find unflushed rows through a chain per hash tag.
- The vote log already holds everything since the last flush, so Pebble has no WAL.
- Slot records are written once, to their own files. The metadata in Pebble is their manifest, so one ingest commits both.
- Results are ingested as separate tables, so that compactions of data do not rewrite them.

## Tuning, each change by itself

The first version cost 39.6 µs (1,500,000 trades). In its profile one access to the Bloom filter took 270 ns and one Pebble read
16 µs: cache misses dominate on this machine.

| variant, 1,000,000 trades | µs/trade | outcome |
| --- | --- | --- |
| reference, with the next four changes and huge pages | 26.5 | |
| without prefetching filter words, index words and rows 64 keys at a time | 29.2 | kept, gains 2.7 |
| without merging Pebble's 4 KiB writes into 256 KiB | 29.6 | kept, gains 3.1 |
| rows 50% and block cache 30% of memory, not 65% and 15% | 29.6 | kept 65%, gains 3.1 |
| caching every row read from Pebble, not one in four | 27.0 | kept one in four, 6% fewer Pebble reads |
| row-oriented blocks in place of Pebble's default columnar ones | 21.3 | adopted, gains 5.2 |
| `L0CompactionThreshold` 24, not 12 | 23.6 | adopted; a third fewer bytes (in the next table 22% fewer, and 0.7 µs) |

| wrong guesses, 1,500,000 trades | µs/trade | outcome |
| --- | --- | --- |
| reference, with the next three changes | 20.9 | |
| without transparent huge pages | 20.8 | removed |
| without prefetching the matched row | 20.7 | removed |
| comparison sort in place of a recursive sort by 15-byte key parts | 20.4 | removed |
| single-level table index | 20.4 | not adopted |
| no table compression | 19.4 | not adopted: real values compress |

What remains is about 6 µs of Pebble reads for items that have left the row cache, and the rest in flushes, compactions, the
cache and the records. Receipts and results, which are never read, take over a third of the cache; the store cannot tell a receipt
from a moved item.

## In a cluster

In `scenarios/throughput.toml` on an overloaded host, storage was 28% of a server's CPU. At 23,000 trades/s a node wrote:

| file | MB/s | before compression |
| --- | --- | --- |
| slot records | 8.5 | 10.3 |
| vote log | 4.2 | 5.4 |
| flushes | 4.5 | |

No compaction had started after 25 s. S2 takes 14% of the storage CPU for these 17 to 22% with random values; it stayed (but see `cpu.md`) because the
disk is also a limit. Log and record files are reused, because the test disk overwrites ten times faster than it allocates.

## Failures

- Crash images that keep a random half of the unsynced directory entries showed that Pebble can leave a manifest marker without
  its manifest. `guardedFS.Create` now syncs the directory before the marker is created.
- A full disk is handled below Pebble, by blocking and retrying the write. Pebble treats a failed manifest write as fatal, which
  would otherwise make the outcome depend on which file met the full disk first.
- `faultfs` must expose the real file descriptor: without one, Pebble turns each writeback hint into a full `fsync`.
