# The persisted point index

## Problem

Every start built the point index from the ordered index: 25, 92 and 350 s for 30, 100 and 300 million keys under load, with failed trades
meanwhile. The node was ready throughout, so a rolling restart could put a whole group in that state.

## Options

Only the last was built. The others were rejected on paper.

| option | why not |
| --- | --- |
| A checkpoint at shutdown | It does not help after a kill. |
| A file of hashes beside each row file | It would hold garbage rows and no deletions, and file numbers do not order a flush against a relocation. Every key needs a random insertion. |
| A file of hashes beside each Pebble table | Every compaction must write one, and a start inserts every version of every key. |
| A checkpoint, and a scan of the newer tables | Under uniform updates compactions soon make every table newer. |
| The updates as values in Pebble | They would be atomic without a position, but could not be given up on a full disk without a write. |
| Tables checkpointed in rotation, and an appended log | Each table needs its own position, and the log needs truncation after a crash. |
| **One checkpoint, and one immutable file per ingestion** | |

## Design

- **A random position binds the files to the rows.** The applied slot cannot: relocations change addresses within a slot, and two copies of a directory reach
  one slot with different files. An ingestion that is not logged deletes the position, so that files which come back match nothing.
- **The checkpoint is taken while writes go on,** one table at a time. A slot depends only on its last update, so a replay from the first position is exact. The second position
  keeps a store that was rolled back into that interval from using it. Only a refresh moves a key from the Bloom filter to a table, so that voids a checkpoint in progress.
- **The load precedes the vote.** In the background it would need a queue of the flushes meanwhile, and reads would compete with it as they did with the build.
- **Go's `maphash` cannot be stored.** The index uses xxHash64, times a secret odd number that the checkpoint holds. Forged collisions cost those keys a read of the ordered index.
  The row cache keeps `maphash`, so a miss hashes its key twice; that cost was not measured.
- **The files are redundant,** so they never wait for space and no write error is fatal. All of them are deleted instead.
- **Erasure** refreshes the index nine times if the filter is in use, because each refresh rebuilds an eighth of it. That does not fit a bound of minutes, which therefore turns persistence off.

## Measurements

`BenchmarkRestart`, from `Open` until the index is complete, with 23 B of budget per key and the files dropped from the page cache. Eight cores were shared, at a load average of 50 to 300,
and the disk is virtual. One run each, before and after the replay became parallel:

| keys | build | checkpoint | checkpoint and an update of every tenth key: one goroutine | the same, parallel |
| --- | --- | --- | --- | --- |
| 10 million | 4.6, 8.3 s | 0.13, 0.33 s | 0.22 s | 0.29 s |
| 30 million | 20, 12 s | 0.42, 0.22 s | 1.11 s | 0.35 s |
| 100 million | 64, 60 s | 0.86, 0.85 s | 3.09 s | 1.93 s |

**One billion keys were not run.** By these slopes the checkpoint takes 8.5 s, if the disk reads 1 GB/s, and each million updates 0.11 s. A checkpoint is due at 75 million updates, and 36 million
more arrive while it is written at 60,000 per second: 9 to 21 s in all. In a bulk load the updates can reach four times 75 million, or 41 s.
Each update costs 16 bytes of writes and, in a large index, about 110 of checkpoints: 7.5 MB/s at that rate. Their effect on the latency of trades was not measured.

Three servers with 3 million keys: a node that was killed during an import loaded its index in 0.5 s, and was ready after 2.8 s.

## What went wrong

- The first test of a relocation compared two separate histories, so it passed when relocations stored no position. Planting that bug showed it.
- One goroutine replayed an update in about 220 ns on the busy machine, which is 24 s of the 30 for a billion keys.

## Left

- The first collection after a start still passes all keys to count the garbage, on one core.
- A snapshot and a changed memory budget still need the build.

## Memory

The row cache addresses 32 GiB. The index was subtracted from that and not from the budget's share, so the cache shrank once the budget passed 50 GiB. The excess of the share is now lent first.

The default budget follows a cgroup's limit and not the machine's memory: fifteen containers without limits on one host each have a host name of their own, and would each take two thirds.
