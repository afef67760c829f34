# Slow nodes

## Problem

The earlier design hid a *silent* node. One that ran for 1 ms in 8 still sent heartbeats, so its region waited for its reports, and
`slow_nodes.toml` had a p99.99 of 11.6. In a large cluster every region has such a node at any time, so no whole region can stand in for another.

## Design

One estimate, by progress: the slot that a node's executor awaits, against the median of its region and of its group. Replicas of other
groups then subscribe to the two nearest healthy peers of a slow one. With the mechanism removed by mutation, the simulator's slowest trade
takes 2.83 round trips instead of 1.80, and 6.01 instead of 2.15 with hot accounts. `docs/simulator.md` lists that test for every
heuristic, and `docs/performance.md` has the scenarios.

## Options and wrong guesses

| Tried | Outcome |
| --- | --- |
| Progress as the *resolved* slot | Every node of a region waits for the slow one, so all look equally slow. The awaited slot depends only on the node itself. |
| A fixed threshold | Lags scatter in proportion to an overload, half the nodes were substituted, and that added to it. The limit is three times the usual lag. |
| The region's median as an excuse without a bound | A region that returned from an outage was uniformly behind, and so healthy. The excuse is at most 100 ms. |
| Pulling every overdue report | With a backlog, pulls asked for reports that did not exist yet and saturated the links. Each group is asked about its two oldest slots, and more only while answers help. |
| Waiting for every responsive replica before an UNSURE confirm, and then only for healthy ones | The first waits too long for a paused one. The second turned a split of two against two into two more phases, 280 ms, although the throttled replica's vote was 15 ms away. A slow one got 30 ms, and [now gets up to 75](decision-tail.md). |
| Taking the worse of two observers' opinions of a remote node | A throttled observer hears everyone late. A healthy one overrules it. |

## Three nodes throttled at once

`slow_nodes.toml` still failed every run in its second window, whose limit is 2.0. Temporary logging of late batches, slow decisions and
health changes, aligned with the slowest trades, gave these causes.

| cause | cost | remedy |
| --- | --- | --- |
| A throttled coordinator's batch left 20 to 50 ms after its stamp, also with the margin, and was late at two replicas. Its decision took 270 to 310 ms, and the hot accounts waited in every region. | 2.8 to 3.6 | The node hands its batches to a healthy neighbor, which drops one that is too late. |
| A local result waited 100 to 200 ms in a throttled coordinator. The standby had copies only from other regions. | 2.1 to 2.6 | Local results also go to the standbys of a slow coordinator. |
| Results came only after a pull. By inference from the routes, the copy was relayed by the very replica that it stood in for, before its sender knew that to be slow. | 2.3 to 2.4 | The sender's own column is the last choice, and subscriptions take two routes. |
| Both routes of a healthy coordinator had a relay that had just been throttled. | about 2.0 | None. |

p99.99 of that window, on a quiet 32-core host. Other work landed between the rows.

| build | runs |
| --- | --- |
| Before | 2.87, 2.01 |
| A node reports its own stalls | 2.06, 2.81, 1.99, 2.55, 2.10 |
| Local copies, and a round trip of margin for hedges at a starved node | 3.50, 2.33, 2.03 |
| That margin removed; late batches dropped; the routes above (ea30a80) | 1.92, 1.99, 1.82 |

The changes of the last row were measured together. A later run (a1a55ee), in which the virtual CPUs waited 533 s for their host, gave 2.76,
and lost trades in the third window.

- **Detecting its own stalls was expected to be the fix, and was not.** The margin arrives a few stalls too late, and no margin covers
  a step that spans several. In the simulator it takes five throttled nodes from 1.93-2.26 to 1.72-1.84 (six seeds; two of six more
  gave 2.02 and 2.10). It also separates a starved process from a slow disk, whose stamps need no margin.
- **Hedges were suspected** of being the throttled coordinators' late batches, since a slow standby still gets them. A margin for them changed nothing.
- **A second healthy result region** showed no gain with simultaneous onsets in the simulator. It is for a fault that follows another.
- **The simulator misled for a while.** It deleted records at once, so a throttled replica took a snapshot and restarted after two seconds,
  which caused peaks of up to 4.6. Its latency profile now keeps records, as a server does.

## What remains

Detection takes about 30 ms, and the substitute's first report another round trip to it. The onset therefore costs 1.8 to 2.06, which leaves
no reserve. A third route to the farthest region, and counting lag from the measured instead of the predicted decision time, are untried.
