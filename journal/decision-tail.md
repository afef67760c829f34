# The slowest decisions on shared machines

## Problem

On 110 shared servers, `full_size_faults.toml` had a p99.99 of 3.12 while a region was down and 3.40 at its return, with idle hot accounts.
With four voters, a batch that is late at one is decided a hop later, and one that is late at two is excluded and costs its calls 2.5 to 2.9 round trips.
A hot account waits for every such decision, in any group.

## Where batches become late

In a run of 100 s on those servers, a node's late batches followed its own stalls of over 25 ms, with a correlation of 0.88: 21,967 at the worst node, and about 1,100 at a typical one.
The code assumed the opposite, since a server reads its sockets before it closes a slot. But the CPU that handles packets stalls too, while the process runs. Both routes of a batch end there, and begin there at its sender.

## Changes

None changes a rule of voting, a message or a format.

1. **A replica waits for its input.** From the send times of its frames, a node with 2,000 frames/s knows up to when its input has arrived. It closes no slot more than 6 ms beyond that, for up to 300 ms.
   A missing vote delays a decision no more than a NO does, and two of them exclude nothing.
2. **Both routes leave through neighbors.** After a gap of 10 ms in its input, a node of a cluster with four groups or more does not use its own column for 5 s.
   A relay drops a batch that was delayed at its sender and has too little time left. The call is then stamped again at once, instead of after a split vote.
   That replaces the handover there, whose one neighbor was a single point of failure. By arithmetic it costs a local copy of each batch, and up to 250 frames/s per node.
3. **A stalled voter is awaited for half a round trip, up to 75 ms, instead of 30** before a confirm is UNSURE. The worst server had 143 stalls over 25 ms, 18 over 55 and one over 100. The price is 45 ms more for a split vote during a long pause.

## Results

These are simulated: 22 groups on the calibrated model of shared servers, 12,000 trades/s at ten times the cost each, for 4 s, with one run per cell.
A temporary probe followed each batch, and gave each machine its own random source, so that both builds meet the same stalls. A cell has the figures before and after.
A decision's time counts from the end of its slot until region 0 can know it; 94 ms is usual with four regions.

| regions | stolen share, seed | batches late at a replica | at two or more | decided after over 200 ms; 240 | later-phase votes | median | p99.99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4 | 0.07, 1 | 583 → 1 | 2 → 0 | 1 → 0; 0 → 0 | 41 → 0 | 1.36 → 1.35 | 2.09 → 2.15 |
| 4 | 0.07, 2 | 619 → 13 | 4 → 2 | 99 → 67; 47 → 0 | 115 → 0 | 1.39 → 1.37 | 3.01 → 2.50 |
| 4, hot accounts | 0.10, 3 | 858 → 15 | 16 → 3 | 68 → 19; 52 → 0 | 208 → 14 | 1.47 → 1.45 | 3.03 → **2.56** |
| 5, hot accounts | 0.10, 3 | 1,500 → 199 | 12 → 4 | none | 61 → 2 | 1.45 → 1.39 | 2.28 → 2.33 |

The p99.99 is over all regions, and is the fourth slowest trade. With five regions it did not improve, and decisions of over 150 ms rose from 9 to 98, probably where two replicas now wait for their input.
In the 4 s after a region's restart, with different stalls, batches late at a replica fell from 318 to 6, and p99.99 was 2.31 in both. The return showed no cause of its own, but the model has no cost of cold connections or caches.

Each change by itself, on an earlier model with longer stalls that were the same in all runs:

| changes | 4 regions: late at a replica; decided after 240 ms | 5 regions: late at two or more; decided after 240 ms |
| --- | --- | --- |
| none | 585; 23 | 25; 6 |
| 1 | 53; 5 | 34; 6 |
| 1 and 2 | 38; 4 | 9; 2 |
| 1 and 3 | 56; 7 | 28; 2 |
| all | 24; 0 | 6; 2 |

## On separate machines

One run each of `full_size_faults.toml` on 110 servers, with hot accounts, before and after. **The machines differed, and the second build also has changes to substitution and the evaluator,** so the runs isolate nothing.

| window | p99.99 | late batches/s | later-phase votes/s | repeated attempts/s |
| --- | --- | --- | --- | --- |
| pauses; a crash | 6.51; 4.59 → **2.66**; 2.49 | 930 → 172 | 3 → 0 | 785 → 3,573 |
| a region is down | 4.40 → **2.59** | 708 → 34 | 50 → 0 | 9,457 → 21,017 |
| it returns; the rates are of 15 s | 3.86 → **6.17**, with trades that had no result | 771 → 1,360 | 18 → 4 | 2,430 → 20,173 |

Most repeated attempts were duplicates, and one notice repeated a whole batch. That fits a slow relay which gets only its own group's part, and drops it for its own lag.
A relay now subtracts that lag, and a slow one drops nothing. In two simulated pairs, dropped parts that all four voters had in time fell from 337 and 263 to 85 and 122, and p99.99 was 3.47 and 2.65 before, 3.38 and 2.67 after.
Both pairs have the load of the third row above, the first with seed 2. The correction has not run on real machines.

## The margin

The mean headroom fell by 3 to 9 ms, probably because fewer late notices raise a coordinator's own margin. The rule stays: no variant was better in both the median and the tail. The columns are the rows of the first table.

| margin | median; p99.99; batches late at two or more | | | |
| --- | --- | --- | --- | --- |
| 1.25 times the jitter, as it is | 1.35; 2.15; 0 | 1.37; 2.50; 2 | 1.45; 2.56; 3 | 1.39; 2.33; 4 |
| 8 ms more | 1.40; 2.16; 0 | 1.41; 2.59; 5 | | |
| 6 ms and 0.4 times the jitter | 1.33; 2.17; 0 | 1.35; 2.43; 5 | 1.42; 2.56; 8 | 1.36; 2.43; 5 |
| that, and nothing for a starved coordinator | | | 1.41; 2.45; 9 | 1.35; 2.82; 10 |

Half the margin for jitter, or none for an absent node, gave 2.98 and 2.76 against 2.21 with four regions, in runs whose stalls differed.

## Wrong steps

- The first simulated splits were an artifact. Without `profile.ServerCosts`, ordering closes slots after a stall before the network's step has delivered its frames, which no server does.
- The first comparisons on the calibrated model drew the stalls from the run's one random source, so any change gave other stalls. One such pair, 2.56 against 2.21, overstated the gain.
- Retries were at first exempt from the second change. On the real servers, two coordinators repeated 17% and 24% of their attempts, so their retries need it most.

## What remains

- **The return of a region misses the contract, and is not traced.** While it caught up, mean execution load and bytes per server doubled, and evaluators moved up to 42 times per second. The last 4 s of that had 3,500 to 7,500 late batches each.
- With four voters, one that stalls costs its slots a second hop, up to 190 ms, and two cost the shorter stall. Each region of the real cluster had three or four servers that lost half of their cores.
- A batch still splits the vote if both of its relays stall, or if they differ in whether they drop it.
- The slowest trades now wait for reports and for the hot accounts' queues after such a decision, or are hedged only when their result is due.
