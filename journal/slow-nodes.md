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
| Waiting for every responsive replica before an UNSURE confirm, and then only for healthy ones | The first waits too long for a paused one. The second turned a split of two against two into two more phases, 280 ms, although the throttled replica's vote was 15 ms away. A slow one gets 30 ms. |
| Taking the worse of two observers' opinions of a remote node | A throttled observer hears everyone late. A healthy one overrules it. |

## What remains

Detection takes about 30 ms, and the substitute's first report another round trip to it. A node that slows abruptly to 1 ms in 40 cost 3.46
round trips at the onset in the simulator, and 2.07 afterwards.
