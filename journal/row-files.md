# Row files and the point index

## Problem

With data five times memory, an uncached key cost 160 µs and 11 KB of disk reads, because it sought through up to 18 levels of Pebble's
tree. `cold_data.toml` completed 8,700 of 15,000 trades/s. One read of 4 KiB costs about 25 µs.
[value-separation.md](value-separation.md) compares this design with the earlier one and with Pebble's value separation.

Unless stated, the figures below are single runs of `internal/testkit/storagebench` on 8-core virtual machines: the data and trades of
`cold_data.toml`, 344 MiB of storage budget and 192 MiB of page cache. Those machines' speed drifted by a third between runs, so counts
of reads and bytes are reliable and CPU times are not.

## Design

- **Every row is in a row file,** balances too. Inline small rows were the first plan, but balances are 0.8 of the 1.8 misses per
  trade, and no size tells them from receipts.
- **A slot of the point index names a page, not a row.** That leaves 25 of 64 bits for the fingerprint, so a table grows by copying its own
  slots. The number of tables is fixed by the budget, and the longest pause is a copy of 256 KiB.
- **One slot per fingerprint.** An exact index must read a row to tell an overwrite from a collision. Here a write takes the slot, and the
  other key finds a row that is not its own and asks the ordered index. A deletion cannot free the slot, so it marks the row unknown.
- **Mark and sweep in place of counters.** Durable counts of garbage need each write's old address, which the point index may lack, and a
  wrong count deletes live rows. A pass over the ordered index needs no durable state, and yields the copies in key order.
  Between passes, the number of page boundaries that a replaced row crossed estimates its size without bias.
- **Receipts must not fill the index.** Twenty minutes of trades add 18 million keys to 11 million. They go to a Bloom filter at 11 bits each.
- **No blocking migration.** An address begins with a byte that no version has, so both kinds of value coexist.
- Slot records are not the row files. They are in slot order, which would leave a scan or a snapshot one read per row, and they hold reports too.

## Reads

Random reads of 4 KiB from a 4 GiB file under a limit of 150 MiB, by four threads of a C program on a busy host:

| method | µs of CPU, batches of 8; of 32 | thousand reads/s, batches of 8 |
| --- | --- | --- |
| `pread` | 51; 38 | 24 |
| `pread` with `O_DIRECT` | 38; 31 | 26 |
| **readahead for the batch, then `pread`** | **27; 23** | 65 |
| `RWF_NOWAIT` for the batch, then `pread` | 27; 24 | 63 |
| io_uring, buffered | 29; 22 | 52 |
| Linux AIO with `O_DIRECT` | 15; 11 | 72 |

Direct reads would save about a tenth of a loaded server's CPU. They were not built: a node with spare memory would lose its page
cache, so both paths and a rule to choose between them would be needed.

## What each change gained

| change | effect |
| --- | --- |
| row files and the point index | 31 µs and 0.98 reads per uncached key, 0.002 reads per absent key; a load of 285 MB/s at 1.05 bytes written per byte |
| separate files for small rows, with eviction by the square of a row's size (measured together) | 1.52 to 1.13 reads per trade in the first minute; later 1.70 to 1.42 misses, which is the eviction's part |
| a shrinking row cache moves its rows and does not evict them | cached trades: 0.034 to 0.0007 misses per trade |
| a bulk load leaves its small rows in the row cache (at 0.3 of the size) | 2.23 to 1.56 misses per trade in the first 10 s, and the same bytes read from disk |
| building the index on four threads, before the first collection | trades in the first 15 s after a start: 9,100 to 15,000/s |
| compactions from 256 KiB/s in place of 1 MiB/s | Cached trades compacted 55 bytes in place of 164. Cold trades cost the same, 138 µs, since collections then merged 30 to 45 sublevels. Now 512 KiB/s. |

Cached trades (`BenchmarkTrades`) cost 40.4 µs with the first version against 28.0 with format 2, and after these changes 27.2 against 24.0.

## Failures and wrong guesses

- **The ordered index is not cheap.** It is 3% of the data, but Pebble's cost is per key, about 0.5 µs for each compaction or pass. In a
  steady state the two take 60 µs per trade, more than the reads. Each pass frees only 6%, because the copies and the garbage of one
  pass must fit under 1.6 times the data. Reading the victims and seeking their keys would save about a third of that; not built.
- **Writes per trade are 4.0 KB until collections start, and 4.8 to 5.3 in a steady state,** against a target of 4.5. The vote log and the
  records are 1.9 of them. Fewer copies need more space, which is at 1.42 to 1.59.
- The first `cold_data.toml` run refused 97,705 trades in its first 21 s and none later. Three replicas with cold caches asked one disk for
  about 100,000 reads/s, and it serves 85,000. That led to the separate files for small rows.
- A slot that names a page is ambiguous if two colliding keys share the page and one row is garbage. A read therefore requires that exactly
  one row of the page has the fingerprint. The model test, with 30 fingerprints in all, fails without that rule.
- The point index rounds page counts up, so a read could reach pages that a power loss had left unsynced, and report corruption. A review found it.
- Pebble 2.1.7 panics if a manual compaction is canceled between being picked and being started.
- With 29 million keys, a start under full load completed 2,800 trades/s in its first 15 s: reads through the ordered index compete
  with the build. The index is now [persisted](persistent-point-index.md).

## On ten machines

The data and load of `cluster/cold_steady.toml`, with TLS, on 8-core virtual machines of which some lost up to a quarter of their CPU time to
their hosts. Each row is one shortened run, with a limit of 1 GiB.

| build, each added to the one before | budget, MiB | result |
| --- | --- | --- |
| 3b6c7cb | 768 | Ratios near 1.3 for 26 s, and then 18% without a result until the end. The heap was collected 13 times per second. |
| the row cache lends its memory to a backlog | 960 | 3 collections of the heap per second on average. Refusals from second 45 on. |
| the same | 896 | Refusals from second 10 on. Up to 30 readers waited for the store's mutex. |
| one lock per batch of misses; a slow node does not subscribe, and a slow node gets one substitute (these two were discarded) | 896 | The same. |
| no substitute for a node that is only slow, and no copies against packet loss | 896 | p99.99 of 1.41 over 80 s, with collections running. |
| one substitute for a node that is down; two pauses and a crash | 896 | 2.12, and no refusal. |

**The wrong guess was that storage was the limit.** The disks had a queue of 8 to 30 reads at about 1 ms. But a report carries the item, so a
subscription put 12 MB/s on a connection that carried 2.5, and the votes on it were late. That made more nodes slow, and their regions subscribed
too. Each node then sent 90 MB/s in place of 25 and used 80% of its CPU. The rule that was kept applies only above 7 MB/s of reports.

**The whole scenario then failed,** in one run of 6ff1967 with a budget of 768 MiB and without verification: p99.99 was 5.26 in the first half
and infinite in the second. It completed 29,934 trades/s at 979 µs each. Memory was flat, at most 689 MiB, and the rebuild took 129 s under load.
Late trades fell in 40 of the 1,200 seconds:

- In seconds 24 to 124, while one or two nodes lost over a core to their hosts, about 1,700 trades were late, most of them stamped again.
- During the rebuild, 1,143 were late in two seconds.
- In the last 28 s, 96,000 were late and 3,777 refused. Several nodes were losing a tenth of their CPU time at 65% use. The cause is not confirmed.

Untried: a connection of its own for the reports of a substitute, and direct reads, which would leave more spare CPU.

## On one host

`cold_data.toml` failed narrowly in one run of 0adec01: 2.20 against 2.0, with no late or refused trade, at 327 µs per trade. That was before a bulk load
kept its small rows cached. `extra/larger_than_memory.toml` passed three runs of 6ff1967 on a busy host, with 1.70 to 1.84.

## Migrations

A format 2 store of 1,476 MiB opened in 41 ms and was converted in 80 s on a busy host, with a peak of 1,863 MiB.

The tables of format 1 were covered by range deletions and left to paced compactions, so 1,973 MiB peaked at 5,648. Excising them gave 3,068 MiB for
1,961, and waiting for compactions after each step 2,772. SIGTERM needed no code in the store: the process abandons a start that is safe against a crash.
