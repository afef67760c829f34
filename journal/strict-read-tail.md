# The tail of strict reads

## Problem

On 110 shared servers, strict reads had a p99 of 2.6 round trips and a p99.99 of 4.1 to 4.5, and trades 2.0 and 2.2 to 2.5. In one run of 275,000 reads, the clients hedged 33% of them and 7.5% of the trades,
and 256,000 calls entered the log. A simulation with a temporary trace of each read's steps showed what the slowest waited for:

| Serial stages | Round trips |
| --- | --- |
| The local replica stalls and reports no arriving write. The read waits for its bounds, is checked in another region, fails there, and enters the log. | 2.7 to 3.3 |
| That check was made at the other replica's latest slot, so a write 70 ms above the bound failed it too. | the same |
| A stall delayed two echoes, which set a rate limit that delayed no read but forbade the log. First report, bounds and check then each crossed regions. | 2.4 to 3.9 |
| The coordinator pauses just before the result of a logged read, and the hedge starts over. | 2.5 to 3.1 |
| Another partition had replaced the write in the table of arrivals, so only the check found it. | 2.2 to 2.7 |
| No read started for 300 ms after a group had been congested, while its trades were admitted. | 3.1 to 4.3 |

## Design

An attempt takes 1.25 round trips and has a tail of its own, so a read must choose the log within its first half round trip, and must never need it later.

- The replica names the slot of each arriving write, and the coordinator compares that with the bound that it expects. When the writes up to that bound should have arrived, it asks for an echo. A replica that is silent for 25 ms counts as a conflict.
- Requests for bounds and remote reports cross regions in the coordinator's own group. They used to pass through the very replica that they stand in for.
- The check is made at the bound, with the prior states that snapshot reads use. A check that leaves the region asks two replicas and the slow local one.
- From version 6, the result of a small logged read names its request and goes to the standby. The Go client then hedges such a read as it does a write.
- A slow replica counts as prompt until a probe has timed out. With 22 groups a coordinator reads from each only about 12 times per second, so no probe was ever recent.
- The table of arrivals has sets of four cells. A rate limit needs a rate that it could lower. A congested group that refuses nothing serves reads at an eighth of the rate of its attempts.

## Why it is strictly serializable under any clocks

Clocks and echoes only select the log earlier, or another replica. Two changes affect what a read may be answered with:

1. **The check at the bound.** The rule of [reads without the log](reads-without-the-log.md) needs a report at *any* decided slot from the bound on, and `TestExhaustiveStrictReads` explores all of them. The replica now takes the lowest.
   For an absent key it dates the state by the prior states, which lack no write above their floor. `TestLocalReadsMatchSerialModel` compares every slot of every interval with the model, now also for these checks.
2. **Copies.** [A hedged read never got one](hedging.md#a-hedged-read-never-gets-a-copy), because an earlier read may have used its ID. A hedge with `accepts_copy` states that its ID was created after the read began, as the Go client does for
   every read. An attempt with that ID and digest was therefore submitted after the read began, and has its result before the read ends. That is all that an answer of the first coordinator guarantees. Other clients get no copy.

The serial model passed 1,000 seeds. Of 1,000 ordinary seeds of the simulator with version 6 activated, in which 303 reads had such a pair of answers, 999 passed. The other failed because the new comparison of the two answers told a nil slice from an empty one, and passes since.

## Measurements

Model-run, in the simulator only: 8 groups, 4,000 trades and 4,000 reads of 1 to 4 keys per second for 8 s, with the per-key rates of `full_size.toml`. A sixth of the reads follow a trade's commit. *Harsh* has a median of 12% stolen time, and each node
pauses for 30 to 300 ms every 20 s. *Calibrated* has the stalls of `BenchmarkFullSize`, and a fifth of those pauses. A p99.99 rests on three to six reads.

| | Reads | Median | p99.9 | p99.99 | Trades' p99.99 | Logged calls per read; per read of a hot account |
| --- | --- | --- | --- | --- | --- | --- |
| Harsh, before | 64,000 | 1.28 | 2.96 | 3.59 | 2.00 | 0.81; 0.97 |
| Harsh, the early choice | 64,000 | 1.25 | 2.33 | 3.09 | 2.00 | 0.72; 0.96 |
| Harsh, also copies | 64,000 | 1.25 | 2.21 | 2.42 | 2.20 | 0.67; 0.86 |
| Calibrated, before | 32,000 | 1.20 | 2.30 | 3.29 | 1.83 | 0.56; 0.84 |
| Calibrated, after, the same seed | 32,000 | 1.19 | 2.10 | 2.28 | 2.02 | 0.54; 0.81 |
| Calibrated, after, another seed | 32,000 | 1.21 | 2.20 | **2.52** | 2.00 | |

Each rule was then disabled alone, in one harsh run of 20,000 reads. Every change alters the course of a run, so small differences mean little.

| Without | Reads above 2.2 | Logged calls per read |
| --- | --- | --- |
| (nothing) | 2 | 0.68 |
| The least rate of a limit | 37 | 0.70 |
| Further replicas for a check | 33 | 0.69 |
| The check at the bound | 11 | 0.68 |
| The echo | 9 | 0.65 |
| The coordinator's own group as the route | 9 | 0.70 |
| A slow replica counting as prompt | 9 | 0.73 |
| Sets in the table of arrivals | 2 | 0.68 |

The sets matter only with a table as full as a server's: there, 11 of 12,000 reads entered the log after their check, and none with sets. After a stall of 300 ms in one group, the slowest read took 1.51 to 2.64 round trips on six seeds,
and takes 1.46 to 1.55 with the share for congested groups. The tests are in `simulation/read_tail_test.go`.

## What failed, and what remains

- Probes from every read in flight raised the reports that replicas served by half, on the nodes that were slow. They were removed.
- The further replicas first shared the budget of the detour through the log, and used it up: 2.35 instead of 1.70 in `TestStrictReadsReturnToAReplicaAfterItsPause`.
- **Four fifths of the reads of a hot account still enter the log,** namely all that have a second partition. Reading the hot one at its bound and then checking the others needs two bounds in series, 1.8 round trips.
- Reads stay 0.2 to 0.5 behind trades. The slowest have entered the log after half a round trip, about half of them because of a silent replica and not of a write. Keeping the local read beside the attempt would help those; it was not built.
- [Reads beyond the budget of the detour](bugs/strict_reads_without_a_local_replica.md) are unchanged, and the Python client's hedge of a read still starts over.
