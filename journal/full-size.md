# The main job at full size

## Questions

With 22 groups and two hot accounts, `full_size.toml` refuses trades for about 10 s at a time while three of four cores are idle.
Thirty-five processes on one host do not show this, and one host cannot offer 180,000 trades/s to 110 servers. So only separate machines can answer:

1. Is each region's one evaluator thread the cause of the refusals, and what starts an episode?
2. Where does the time go: in a typical trade, in the slowest ones, and on each server's cores?

## Setup

b3019c0 on 110 shared, unselected virtual machines of 4 cores and five load machines of 8, with TLS, a memory budget of 2,048 MiB and clocks up to 47 ms wrong.
**Links are tunnelled in user space, on the servers' own cores.** One load machine lost up to 5 of its 8 cores to other tenants, and requests were sent 90 to 520 ms late at p99.99, which counts as latency.
Each row is one run, in this order, on one store. Profiled runs also had a sleeping probe and a UDP echo on each server, which together cost 0.04 cores.

| run | load in trades/s | hot accounts | profiled | median | p99.99 | no result | µs per trade |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 180,000 for 100 s | 9,000/s | yes | 2.10 | ∞ | 15%, in every second | 843 |
| 2 | 180,000 for 40 s | almost idle | no | 1.48 | ∞ | 0.3%, from 9 to 18 s | 678 |
| 3 | the same | 9,000/s | no | 1.64 | ∞ | 7%, from 12 s on | 761 |
| 4 | the same | almost idle | yes | 2.17 | ∞ | 5%, from 4 s on | 832 |
| 5 | 20,000, 60,000 and 120,000 | 9,000/s | yes | 1.54 | ∞ in two regions | 111 trades, at 120,000 | 1,080 |

Run 1 kept the invariants, with 5 s of history. The others were not verified. Run 4 was much worse than run 2; it also lost more CPU time, so the effect of profiling is not isolated.

## Where the time goes

The limit is 0.88 to 1.00 round trips: the link delays of the fast path, with no time for computing. Calm seconds had a median of 1.33 to 1.40 and a p99 of 1.63 to 1.94.

| mean ms per trade with a result | total | headroom | votes | execution queue | reports | hedge and other |
| --- | --- | --- | --- | --- | --- | --- |
| calm: run 2, 24 to 30 s | 244 | 121 | 85 | 4 | 12 | 22 |
| calm with hot accounts: run 3, 3 to 10 s | 250 | 123 | 86 | 7 | 13 | 21 |
| episode: run 2, 10 to 14 s | 491 | 142 | 103 | 75 | 71 | 99 |
| run 2, late for the queue (2.7%) | 665 | 138 | 102 | 332 | 8 | 84 |
| run 2, late for a report (2.4%) | 636 | 138 | 99 | 22 | 296 | 80 |

| per server in run 2 | calm | episode |
| --- | --- | --- |
| cores: server; tunnel; other kernel work | 0.96; 0.56; 0.57 | 1.36; 0.55; 0.54 |
| cores: idle; waiting for the disk; stolen | 1.37; 0.04; 0.38 | 1.00; 0.03; 0.43 |
| threads that wait for a core | 0.93 | 1.67 |
| utilization of execution | 0.36 | 0.66 |
| utilization of the thread of network, ordering and coordinator | 0.48 | 0.88 |
| busy evaluator threads per region | 0.48 | 2.3 |
| attempts shared per second | 1,740 | 3,940 |
| MB/s to peers | 30 | 66 |

- **Most CPU time is fixed.** At 20,000 trades/s a server already uses 0.59 cores and its tunnel 0.46, for 4,600 frames per second.
- **Marginal CPU time,** from the profiles of run 5: 10 µs per attempt in execution and 5 in the store, 7 per shared attempt in the evaluator, and 18 per trade in the coordinator.
  Steps of execution and of the evaluator take 1.4 to 1.9 times their CPU time.
- **The last trades wait for machines that lose CPU time.** A UDP round trip within a region took 9 to 11 ms on average at any load. For the fifth of the pairs that lost least it took 3.5 ms,
  with a p99 of 10, and for the fifth that lost most 24 ms, with a p99 of 148. The late trades of calm seconds waited for execution or for a report, in about equal numbers.
- **Long pauses of a process were a wrong guess.** A sleep of 1 ms overran by 5 ms 3.5 times per second, by 20 ms 0.1 times, and by 50 ms 0.007 times.

## What starts an episode

Run 2, whose load rises from 120,000 to 180,000 trades/s at 3 s. Counts are per second over all servers. A node is found slow once by each observer.

| second | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 11 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes found slow | 501 | 814 | 1,228 | 1,444 | 1,761 | 1,998 | 1,778 | 1,442 |
| attempts shared, thousands | 109 | 243 | 395 | 534 | 519 | 674 | 375 | 454 |
| busy evaluator threads per region | 0.27 | 0.62 | 0.91 | 1.26 | 1.37 | 2.03 | 2.18 | 2.16 |
| MB/s per server | 22 | 33 | 39 | 46 | 48 | 60 | 66 | 67 |
| report pulls, thousands | 0.2 | 8 | 4 | 7 | 3 | 43 | 71 | 75 |
| slow decisions | 9 | 113 | 6 | 6 | 111 | 1,107 | 2,656 | 12,766 |
| late trades | 0 | 174 | 0 | 1 | 974 | 13,066 | 36,711 | 83,849 |

**Hot accounts are not needed, which was the first guess.** Slow nodes, shared attempts and traffic grow together for four seconds at a constant load, while stolen time falls and fsyncs stay at 1.4 ms.
Only then do votes become late. With hot accounts, in run 3, report pulls rise first, and the episode does not end.

**The evaluator is part of this feedback, but is not shown to be its only cause.** Its work exceeds one thread per region two seconds before many trades are late, and four different nodes of a region
then evaluate within a second, against two when calm. But no node's evaluator was busy for more than 0.69 of a second until then, and in an episode evaluators take 3% of the CPU time and execution 30%.
No run disabled sharing or substitution, so their shares of the cause are not separated.

## Second set of machines

The simulator needs two changes together to avoid the episodes: a cheaper evaluator, and a hand-over without a budget. It has no exact model of a saturated tunnel. So:
does bounding the substitution of slow replicas end the feedback on real servers, and what does each rule gain by itself?

The servers lost 0.4 to 0.7 cores. With the cheaper evaluator, duplex connections and no budget, three runs at 180,000 trades/s had no refusal, and a p99.99 of 2.95, 2.77 and 2.91.
In two of them most late trades came from a load machine that had lost half of its cores. [The variants](evaluator-hand-over.md) differed little in latency.
`full_size_faults.toml` had 4.2, 6.5, 4.6, 4.4 and 3.9, with 1,500 to 2,900 slow decisions per second while the region was down. At 240,000 trades/s nothing was refused, and 300,000 collapsed.
No run of this set, or of the next two, was verified.

## Third set of machines

Late trades now come with bursts of slow decisions. Do the [changes to late batches](decision-tail.md) remove them on real stalls, and is a smaller or a larger margin of the stamps better for the tail?

One run changed the margin every 6 s, four times each. The figures are medians over seconds.

| margin | median | p99 | late trades |
| --- | --- | --- | --- |
| **as it is** | 1.40 | 1.85 | 19 |
| half of that for jitter | 1.38 | 1.86 | 848 |
| half, and none for a coordinator's lateness | 1.38 | 2.18 | 208,018, and refusals |
| 12 ms more | 1.45 | 1.88 | 16 |

`full_size_faults.toml` had 2.41, 2.66, 2.49, 2.59 and 6.17, with a tenth of the slow decisions. With three times the hot load, two starved load machines made 304,000 trades late, and 12,258 had no result.

## Fourth set of machines

A region's return is now the worst phase. Is that the unpaced catch-up of 22 nodes, or their activation one by one? And does [omitting redundant work](amplification-near-capacity.md) raise the highest rate without harm at 180,000 trades/s?

A region was down for 15 s. Each row is one run, with the p99.99 of the other regions. The first load of the data timed out, and a run that was to compare the omissions at 180,000 trades/s did not start.

| variant | while it is down | from its start |
| --- | --- | --- |
| catch-up at 2.5 times real time, and activation only with most of the region | 2.51 | 9.62 |
| as it was | 3.28 | 4.35 |
| [its clients spread over all groups](bugs/lost_region_overloads_one_group.md), and fewer needless re-stamps | 2.62 | 2.68 |
| the same without the omissions; more time was stolen, and the region's clients took no fallback | 3.42 | ∞ |

**Pacing was a wrong guess:** it prolonged the time with four voters. The counters of single nodes then showed one group with seven times the calls of the others.

## Fifth set of machines

Do three consecutive verified runs of the final code hold the contract, and `full_size_faults.toml`? What does `mission.toml` reach on 30 servers?

19f672c on one store, in this order. The servers lost 0.3 to 0.5 cores, and none was replaced. **Two load machines were replaced after run 1,** which did not end their stalls.
Runs 1 to 7 and the faults kept money, items and receipts, with 5 s of history and no comparison of the replicas. No trade of runs 1 to 7 was refused.

| run | p99.99 of regions 0 to 4 | late trades | strict reads | latest send of a generator, ms | µs per trade |
| --- | --- | --- | --- | --- | --- |
| 1 | 2.11, 1.94, 1.89, 1.82, **3.92** | 20,412 | 3.75 | 450 | 483 |
| 2 | 2.17, 1.94, 1.90, 1.96, 1.91 | 0 | 2.30 | 69 | 492 |
| 3 | **2.94**, 2.50, 2.39, 2.43, 2.28 | 1,734 | 2.52 | 122 | 495 |
| 4 | 2.26, 2.30, 2.10, **4.89**, 2.12 | 83,797 | 4.61 | 532 | 503 |
| `full_size_faults.toml`, by check | 2.02, 1.85, 2.21, 2.27, **3.56** | | | 126 | 495 |
| three times the hot load for 30 s, not verified | 2.20, 2.24, 2.00, 2.11, 2.06 | 0 | 2.32 | 39 | 513 |
| 5 | 1.96, 1.93, 1.86, 1.91, 1.83 | 0 | 2.27 | 86 | 530 |
| 6 | 2.09, 2.04, 1.77, 1.94, **2.74** | 3,407 | 2.56 | 266 | 516 |
| 7 | 2.25, 2.18, 1.89, 2.13, 1.96 | 12 | 2.37 | 111 | 525 |
| 240,000, 270,000, 300,000 and 330,000, for 7 to 10 s each, not verified | 2.06, 1.81, 1.90, 2.44, by step | 23 | 2.25 | 52 | 388 |
| 360,000 for 24 s, not verified | **∞** | 647,750, of which 172,665 without a result | ∞ | 820 | 387 |

Three of seven runs passed, and no three in a row.

### Where the time goes now

Run 5. The links allow 0.88 to 1.00 round trips, or about 168 ms on average. Half of the trades had ended after 1.26 round trips, 99% after 1.62, 99.99% after 1.91 and the last after 2.37.

| mean ms per trade | total | headroom | votes | execution queue | reports | hedge and other |
| --- | --- | --- | --- | --- | --- | --- |
| all | 227 | 110 | 86 | 4 | 11 | 17 |
| slowest 0.01% | 331 | 117 | 83 | 39 | 28 | 63 |

| per server, of 4 cores | median | 90th percentile | maximum |
| --- | --- | --- | --- |
| the server | 0.86 | 0.96 | 1.17 |
| the tunnel's process | 0.41 | 0.45 | 0.51 |
| waiting for the disk | 0.04 | 0.07 | 0.09 |
| stolen | 0.32 | 0.83 | 1.49 |
| idle | 1.76 | 2.06 | 2.29 |
| utilization of execution | 0.22 | 0.33 | 0.55 |
| MB/s to peers | 25 | 31 | 37 |

The machines still mostly wait, for the links. The slowest trades waited for a report or a queue (54%), for another region's result (21%) or for a hedge (14%).

### What stands in the way

- **The load machines.** Runs 1, 4 and 6 failed only in the region whose generator had stalled for 270 to 530 ms. That counts as latency, and no server can hide it.
- **One vote that needs a second phase.** In run 3 a single slot did, the only one in the seconds around it. The hot accounts then waited about 250 ms in every region, and 752 trades of region 0 were late, where 356 are allowed.
  Only reports that do not wait for an undecided predecessor would remove that.
- **A region's return.** Its nodes become active one by one, with substitutes for the rest. In that second the shared attempts tripled and slow decisions rose to 450. The cause is not isolated.
- **360,000 trades/s.** Execution was 0.54 busy on average, but late trades waited 430 ms for it. In the simulator it is saturated on the nodes that lose CPU time.

### Thirty servers

`mission.toml` ran once on 19f672c, on 30 other servers of 8 cores. They lost 1.0 core on average, and three load machines about 2. It kept money, items and receipts, with 5 s of history.
Of 109 million trades, 141,447 had no result and 2.6 million were late, 1.6 million of them in the region of the worst load machine. The median was 1.36.

Most episodes of refusals came while the servers lost 1.2 to 1.6 cores, with execution 0.7 to 0.75 busy on average. Evaluators stayed under 0.4 threads per region in the seconds that were inspected, and pulls under 10,000 per second.
So the feedback of the first set did not appear. Six groups lack the capacity of execution, which more groups have.

## Sixth set of machines

Admission, the bound on memory and the recovery from a full evaluator have changed since the fifth set. One host cannot offer this load, so:
do `full_size.toml` and `full_size_faults.toml` still run without a refusal on 110 servers, and at what latency?

3c069ad on one store, in this order; no machine was replaced. The servers lost 0.25 to 0.3 cores on average, and execution of one of them was saturated in runs 1 to 3.
Every run kept money, items and receipts, with 5 s of history, and the replicas were equal after the last. No trade of runs 1 to 3 was refused.

| run | p99.99 of regions 0 to 4 | late trades | strict reads | latest send of a generator, ms | µs per trade |
| --- | --- | --- | --- | --- | --- |
| 1 | 1.99, 1.91, 2.31, 1.98, 1.81 | 80 | 2.33 | 150 | 571 |
| 2 | **2.53**, 2.36, 2.19, 2.32, 2.28 | 826 | 2.47 | 28 | 586 |
| 3 | 2.497, 1.84, 1.74, 1.95, 1.73 | 348 | 2.26 | 24 | 571 |
| `full_size_faults.toml`, by check | 1.97, **2.55**, 2.10, 2.28, **3.02** | | | 263 | 582 |

Two of three runs passed, one of them barely. A trade took 8 to 21% more CPU time than on the fifth set. The two builds did not run on the same machines, so the cause is unknown.

In run 1, half of the trades had ended after 1.29 round trips, 99% after 1.68, 99.99% after 2.12 and the last after 2.97.

| mean ms per trade | total | generator | headroom | votes | execution queue | reports | hedge and other |
| --- | --- | --- | --- | --- | --- | --- | --- |
| all of run 1 | 235 | 1 | 116 | 84 | 5 | 12 | 18 |
| slowest 0.01% of run 1 | 425 | 112 | 142 | 91 | 12 | 16 | 53 |
| of run 2 | 419 | 1 | 166 | 76 | 86 | 65 | 24 |
| of run 3 | 355 | 1 | 100 | 72 | 14 | 19 | 149 |

A server used 0.93 of its 4 cores in run 1, its tunnel 0.46, and 1.71 were idle.

- **Run 2** had 676 late trades in one second, in all regions, which waited about 225 ms for execution or for a report. That resembles the second voting phase of the fifth set, but was not traced. The other 150 had a headroom of 256 ms.
- **Run 3's** late trades were all of region 0 and of one second, and most waited for a hedge or their coordinator.
- **Both misses of the faults** were in region 2, and 4,832 trades were late because a generator was, by 221 ms on average, against 5,126 late trades of that region. The other regions stayed under 2.5 over the whole run, except the lost one.
  Its clients had 37,945 trades without a result: 36,588 in the three seconds around the loss, and 1,357 at the return.
