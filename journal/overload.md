# Overload

## Problem

The first run at 50,000 trades/s on 15 four-core virtual machines collapsed: 9,147 trades/s completed and 357,000 outcomes
were unknown, although the nodes could do about three times that. One node's counters showed why. Of 327,000 attempts, 154,000
were late, 86,000 were duplicates from retries and 171,000 were shared with the evaluator; half its own attempts had their
results pulled from all five regions. Loop iterations took up to 256 ms. Every mechanism that hides one slow node adds work, and
when all nodes are slow that work keeps them slow.

## What was tried

Single runs on those machines, 50,000 trades/s offered.

| Step | Completed per second | Unknown outcomes |
| --- | --- | --- |
| Window of calls in flight, shrinking by an eighth while most answers are slow | 9,147 | 356,708 |
| Bounded execution per flush, budgets for pulls, sharing only for real chains, health relative to the node's own progress, window by Little's law, and a memory budget of 1.5 GiB instead of 6 | 26,452 | 0 |
| Attempts kept encoded until delivery, the tick-driven loop and a huge-page heap (`cpu.md`) | 38,090 | 0 |

The changes of the second row were made together, so their separate gains are unknown. The smaller budget mattered because
the first touch of a page costs 14 µs on those machines, and a large heap limit keeps touching new pages.

## Wrong guesses

- **Latency alone as the congestion signal.** With two replicas down, commits take 2 round trips, the window fell to its
  minimum, and `faults.toml` refused 0.9% of a region's trades at an eighth of capacity. The window now shrinks at about 1.8 round trips only while a
  majority of some group is short of CPU, and otherwise at twice that.
- **Growing the window when there were no samples.** A cluster too slow to answer looked healthy.
- **Judging a peer by its lag behind cluster time.** Under overload every peer looked failed, so every report was pulled from
  five regions.

## Result

In `overload.toml` (250,000 trades/s for 4 s, about four times capacity) the cluster completed about 65,000 trades/s during the
burst, which is more than the highest steady load that we ran, refused the rest, left no outcome unknown and met the check 3 s later. Admitted
trades do not keep their latency during the burst: the slowest took 4.8 round trips.
