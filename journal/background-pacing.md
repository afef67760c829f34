# One pacer for background work, and the late trades of uncached data

**Problem.** Seven kinds of background work had rates of their own. Two followed the vote log's syncs against a fixed 2 ms, so a slow disk looked busy for ever.
None followed reads, `checksum` had no rate, and a collection deleted all its files in one loop.

| option | verdict |
| --- | --- |
| One factor that scales each kind's rate | It does not bound their sum, and `checksum` has no rate to scale. |
| A fixed latency target | A disk whose syncs take 15 ms would stay at the minimum rates. |
| **One shared rate against the disk's own least latency, with bounds for each kind** | In a queue model of 50 to 1,000 MiB/s it uses over two thirds of the spare capacity. I had guessed over 70%; the queue takes several intervals to drain, and each lowers the rate. |

Catch-up keeps its limit, which follows the lag of the group and so also covers the peers' cores and links. A flush is foreground work. The reads of a shard move are ordinary attempts.
A scrub round's wait marked the next flush as urgent, so every 15 s all replicas flushed at full speed together. That was found by reading, and its fix was not measured by itself.

## A checksum under load

Three nodes of 400 MiB with 1 GB each, 7,000 trades/s, reads limited to 220 MB/s in all, and `checksum` from second 10 of 45. The runs alternated on a shared host.

| | p99 ratio | p99.99 ratio |
| --- | --- | --- |
| Before | 1.61, 1.45, 1.48 | 2.14, 1.84, 1.84 |
| With the pacer | 1.38, 1.32, 1.32 | 1.63, 1.75, 2.20 |

**Only the p99 improved beyond the noise.** The worst second of the last run had an fsync of 95 ms. No run finished the checksum.
Work is charged by the bytes of its rows, but a scattered row costs a page, so the minimum rate of 16 MiB/s is about 20,000 reads per second here. Charging pages is untried.

## Four suspects in the read path

All four exist. They were counted in one run of that cluster without the limit, which prefetched 2,170,000 uncached keys in 60 s:

| suspect | count |
| --- | --- |
| A row is read twice, because execution does not share a prefetch in flight | 714 rows |
| Prefetches stop at 12 pending batches | none |
| A row is not cached, because its read overlapped a flush | 7,185 rows |
| The row cache lends memory to the heap | at most 8 MiB |

`cold_data` below gave 5,730 rows, none, 24,000 rows and no loan, for 8.4 million keys. None of the four was changed.

## The scenarios (open)

One run each on a host of 32 cores and one disk, with counters added and without the verification of invariants. A second run of `skewed_data` was ended by a time limit, without a result.

| scenario | result | disk | slowest sync | CPU wait |
| --- | --- | --- | --- | --- |
| `cold_data` | p99.99 of 1.28 and a maximum of 1.47, with collections running | 57,000 reads/s, 186 MiB/s written | 23 ms | 2 s |
| `skewed_data` | **55,260 trades without a result,** from second 72 on; up to 4.2 before | no reads, 373 MiB/s written | 698 ms | 63 s |

So uncached reads are not the cause in `skewed_data`: its slowest read took 9 ms and its slowest prefetch 20 ms. All 15 nodes had syncs of over 40 ms, and an `Apply` took 882 ms.
Compactions wrote 16 MiB/s, which leaves the pacer little to take away. The suspects are the foreground writes of 15 nodes on one disk, and the host's contention; one run does not separate them. [A later trace](log-sync-stalls.md) does.
