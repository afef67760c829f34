# The evaluator's hand-over, and a bound on substitution

## Problem

At 180,000 trades/s, 110 servers refused trades for seconds while a third of their cores were idle ([the runs](full-size.md)). Three loops fed each other:

1. A change of evaluator shared every task again, within a budget of 24,000 tasks per second divided by the group count. A hot group needs 5,000, and got 1,090.
   While it waited, its chain advanced by one hop per trade, which made the next reshare larger.
2. The evaluator took 7 to 8 µs per task, and most of its input was copies.
3. Every slow node got two substitutes at once. Their reports were three times the direct ones, and made further nodes slow.

## Options

The simulator had 22 groups, 12% of stolen time, one pause per second and costs that were not yet calibrated. Each row is one seed and 3 s, with 135,000 trades, so differences under about 0.4 are noise.
The variants were switches in a scratch build, and only the chosen ones were committed.

| variant | p99 | p99.99 | refusals | substitutes' KB/s per node |
| --- | --- | --- | --- | --- |
| as it was | ∞ | ∞ | 42,114 | |
| as it was, without hot accounts | 1.89 | 2.40 | 0 | |
| no budget | ∞ | ∞ | 38,292 | |
| no budget; share only tasks whose counterparty is blocked too | ∞ | ∞ | 44,450 | |
| no budget; keep a slow evaluator for 150 ms | ∞ | ∞ | 43,508 | |
| an evaluator at 0.3 of its cost | 2.19 | 3.57 | 0 | |
| **that evaluator, and no budget** | 1.91 | 2.63 | 0 | 1,505 |
| both; substitution bounded, and no copies to the evaluator in its first 400 ms | 2.03 | 3.00 | 0 | 326 |
| that, and keep a slow evaluator for 100 ms | 1.96 | 2.41 | 0 | 346 |

So the evaluator's cost is the cause of the collapse, and the budget that of the remaining tail. Sharing less does not help: a chain passes through the warm accounts, and each link that is not shared costs three hops.

Two options were not built. Dividing the chains over threads or nodes needs separate chains, and Zipf 0.7 joins them all to the hot accounts. Removing the serial hop needs reports that do not depend on their predecessors, but each holds the versions of its keys.

On the second set of machines, one run of 130 s changed the variant every 6 s, so each had two or three windows. All had no budget, and kept a slow evaluator for 100 ms. The figures are medians over seconds; the windows of one variant differ by up to 0.26.

| variant | p99 | MB/s per node | shares per second and node |
| --- | --- | --- | --- |
| nothing else | 1.88 | 32.5 | 3,400 |
| **substitution bounded** | 1.89 | 28.5 | 2,377 |
| share links of up to 400 ms, at once | 1.95 | 32.0 | 3,294 |
| the evaluator's messages unpaced | 1.97 | 32.2 | 3,059 |
| no copies to the evaluator in the first 400 ms | 1.95 | 31.8 | 3,005 |
| fewer pulls, and three result regions | 1.93 | 31.0 | 3,191 |
| share only tasks whose counterparty is blocked too | 1.92 | 31.9 | 2,757 |

## Decision

- [The evaluator is cheaper](evaluator-cost.md). It remains one thread per region: 0.13 busy at 180,000 trades/s, and 0.3 at 330,000.
- The budget is deleted. It had ended [an earlier storm](substitution-storm.md), whose sources are now bounded themselves by the next two rules. That storm's rolling restart was not run again.
- A substitute needs 40 ms of excess lag for each other group that has had substitutes recently. A single fault, and a node that is down or stopping, get two at once as before. This saves bytes, and showed no gain in latency.
- While another node of its region is not healthy, a slow evaluator is kept for 100 ms, because a new one lacks the substitutes' tasks for a round trip. Its gain was seen only in the simulator, on one seed.

No rule changes when a report may be sent.
