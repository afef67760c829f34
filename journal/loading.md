# Loading

**Problem.** On separate machines the benchmark loaded 3.6 MB/s per group with idle CPUs, and wrote 7.9 bytes per byte. One host did 60 MB/s.

**Setup.** One group of five shared virtual machines with 8 cores, round trips of 70 to 190 ms through tunnels that lose packets under load,
TLS, rows of about 1 KB, and one loader per region. Machines were not selected; in both sets, one lost 1 to 3 cores to its host. Plain
TCP, one connection per link, carried 148 MB/s per group from five regions, and 44.5 MB/s from one.

## Causes

236bde6 with 10 GB and a memory limit of 2 GiB began at about 80 MB/s, and after two minutes ran at 3.7 MB/s.

1. **A stamp had no time for the transfer,** and the batches shared a connection with the votes. Each replica found 1,000 to 6,900 late.
2. **Only the median replica slowed the load.** Two of five fell behind for good, with 1.4 and 2.5 GB against 9.8, and up to 158,000 requests
   for missing batches. The others retained 4 GB of records for them.
3. **One error moved a loader to the next region for good.** The API's window lets a stream carry one batch of 128 KiB per round trip.
   Three loaders at 70, 120 and 150 ms from their coordinators would send 29 batches per second, 15 of them through region 0. The counters
   showed 28 and 15. That is the 3.7 MB/s, and why the CPUs were idle.
4. **Writes:** the vote log, the records and the flush write each byte once, and the rest was compaction of the loaders' interleaved key
   ranges. This run wrote 5.8 bytes per byte by 5.5 GB; 7.9 was not reproduced. With row files it is 3.6.

## Options

| option | outcome |
| --- | --- |
| Ingest prepared files on every replica | Not built. It writes each byte once, but is a second write path that catch-up, snapshots and checksums must know, and the links are the limit. |
| Send a batch first and stamp it once all have it | Not built. No batch is ever late, but ordering needs a new kind of state, and holds the data a round trip longer. |
| **Bulk calls with a window for each group** | Chosen; [Architecture](../docs/architecture.md#bulk-calls) describes it. Safety does not depend on it. |

## Steps

One run each, of 3 or 5 GB. The memory differs between rows, so only the first two isolate a change.

| design | memory | MB/s |
| --- | --- | --- |
| Each acknowledgment moves the window towards a queue of 40 ms | budget of 1 GiB | 10 |
| The least delay of two round trips, and a target of half a round trip | the same | about 75 |
| The same, with 8 streams per loader | budget of 8 GiB, no limit | 60 |
| A quadratic response to the delay | limit of 2 GiB | under 65 |
| One window per round trip in place of per 1.5, and a wider margin | the same | about 90; 106 in the best 10 s |

- The first row took the jitter of the slowest machine for a queue. A standing queue raises the minimum, and a pause does not.
- More memory was expected to help, since a replica holds a batch for about 0.5 s. It was slower: time stolen by the hosts rose as the
  processes touched 5 GB of fresh pages.
- Pacing below the window's own rate hid a queue until it was long. In a model of a 20 MB/s link, the rate swung between 12 and 31 MB/s and the
  queue reached 380 ms. The quadratic response, a wrong guess at that, changed nothing. With the new pacing it is within 5%.
- The margin must cover a queue that no acknowledgment shows yet. Without that term the model had 73 late batches, and with it none.

## Results

The second set of machines, with 5.2 GB and a limit of 2 GiB. After the load, 15,000 trades/s ran alone for 25 s, then during a backup at
101 MB/s, then during an import from one region. The ratios are the worst region's p99.99, and the load's rate is from start to end.

| build | load, MB/s | alone | backup | import | its MB/s | final read |
| --- | --- | --- | --- | --- | --- | --- |
| 51c2cec with an early version of row files | 74 | 1.44 | 1.30 | 1.51 | 40 | 116 s, in one region |
| 5389c4c, without row files | 79 | overloaded | overloaded | not during trades | | 89 s, in five |
| 3b6c7cb | 73 | 1.36 | 1.28 | 1.45 | 43 | 49 s |
| The same, and windows above 2 MiB grow more slowly | 94; 123 in the best 10 s | 1.34 | 1.23 | 1.62 | 45 | 89 s |

Windows that change only by a factor keep their early lead: the first loader ended after 37 s and the last after 74, alone on its links. The
last row narrows that to 35 and 59 s, in one run. One of its machines was lost after the trades, so the run failed as not verified; the other
invariants held in all four.

Without trades, a restore from one region ran at 41 MB/s and an import at 40, which is about 90% of that region's slowest link.

All these runs had one group, so no batch passed a relay. With several groups, relays at first sent bulk batches on the connections of votes.
`TestBulkBatchSharesNoConnectionWithVotes` covers the correction; its effect on rates and latency is not measured.

## Not tried

- Several connections per link, or BBR for bulk connections. From one region, one CUBIC connection under loss is the limit.
- Relaying through the other replicas, which would let one region's loader use all links.
