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

## Third set of machines

Late trades now come with bursts of slow decisions. Do the [changes to late batches](decision-tail.md) remove them on real stalls, and is a smaller or a larger margin of the stamps better for the tail?

## Fourth set of machines

A region's return is now the worst phase. Is that the unpaced catch-up of 22 nodes, or their activation one by one? And does [omitting redundant work](amplification-near-capacity.md) raise the highest rate without harm at 180,000 trades/s?

## Fifth set of machines

Do three consecutive verified runs of the final code hold the contract, and `full_size_faults.toml`? What does `mission.toml` reach on 30 servers?
