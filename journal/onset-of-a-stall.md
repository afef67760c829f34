# The first 200 ms of a stall, and its last second

## Problem

`slow_nodes.toml` gave 2.89 and 2.21 against a limit of 2.0, and `exchange.toml` and `pauses.toml` 1.49 to 1.53 against 1.5. A storm of pauses raised the bytes between regions to 1.4 times the calm figure.

## Method

Copies of the scenarios repeated the onset of the throttles 12 times, and the pause in region 0 19 times. Temporary logging of stalls, late batches, decisions, health and subscriptions was aligned with the
slowest trades of each onset. The hosts were busy throughout, so real processes named the causes and the simulator measured the remedies.

## Three throttled nodes

Nodes of regions 0, 1 and 4 are throttled at time 0. A region finds its own after 30 to 50 ms, and a substitute's reports arrive a round trip later. Region 0's oldest blocked slot ended at -65 ms,
and it has the reports at 125 ms: with 80 ms for the headroom and the client, 1.8 round trips.

| cause | trade | remedy |
| --- | --- | --- |
| The results of the standbys were late too, so the client hedged the throttled coordinator's calls to a node without copies. They started over after 205 ms. | 2.5 to 2.8 | A node that replies late is left for any that replies on time. A stamped write is not hedged to a third node while a standby runs. |
| Region 0 lacked the home group, and region 1, which it had also asked, a participant. Region 2 had the result, but was not asked. | 2.05 to 2.2 | A substitute sends the results of its subscribers' region, with those of the last 150 ms. |
| A coordinator's own column had a throttled relay in region 4, and its second route one in region 0. Its batches were 40 ms late there, and their group lacked another vote. | 1.9 to 2.1 | A local relay acknowledges. After 4 ms the batch takes the next one, with half of its margin left. |
| A throttled node called its peers slow, since it had not read their frames, and subscribers changed their sources. | not isolated | It makes no such claim, and announces its starvation at once. |

The slowest trade of region 0 in four simulated onsets was 1.74 to 1.83 before, 1.63 to 1.86 with the last two remedies, and 1.47 to 1.63 with the second as well. Regions 1 and 4 stay at 1.6 to 1.8,
because both of their substitutes are in regions with a slow node. The simulator has no late batches in this case, so the third remedy shows only on real processes: of three onsets that were read afterwards, one had a late batch
that mattered, whose own coordinator had been stopped while it sent it.

**A wrong step.** An overdue relay was first avoided by every message. A result has one route, which then moved to a relay in the receiver's region after any brief stall, and 3 of 19 pauses caught it there: 1.6 to 1.8. Only batches avoid it now.

Not built: results from three regions at all times, and a third route to the farthest regions. By arithmetic each adds about 10% to the bytes between regions, also when calm.

## A pause in region 0

| part | ms |
| --- | --- |
| Links: to region 3, its vote to region 1, and the result back | 180 |
| The margin of the stamp, and the wait for its slot | 11 to 15 |
| The client's batching, jitter, and the ticks of six hops | 15 to 20 |
| An unstamped call's wait for its hedge, beyond the client's batching | 19 before; 8 to 13 now |

The limit is 225 ms, and each pause catches about 15 unstamped calls, of the 14 that a run may exceed it with. They waited for twice the usual delay, 8 ms more, and one tick. The margin is now 1 ms plus one and a half
times the longest stall that has recently ended by itself, and the tick is dropped unless the client was late itself.

A node can also pause between an acknowledgement and the broadcast. Those writes waited until they were due and then started over: 2.45 and 2.74, in 2 of 22 pauses. A write whose stamp is its node's last message is now hedged at once.

## The bytes

A node stayed slow for 500 ms after it had caught up, and a subscription lasted up to 400 ms more, so two thirds of the traffic for a pause of 300 ms came after it. The hold is now 60 ms unless the node relapses, and the lease 200 ms.
Simulated bytes between regions per trade, with a pause every second and a second one in the same group every two:

| groups | calm | before | after |
| --- | --- | --- | --- |
| 2 | 3,730 | 5,039 (1.35) | 4,445 (1.19) |
| 6 | 5,720 | 6,513 (1.14) | 6,128 (1.07) |

Of the 715 that remain with two groups, 214 are batches pushed to a resumed replica that voted before it had read its frames. Real servers showed no such votes.

## What remains

There is still no common budget for redundant work. Each kind has its own: hedges, pulls, repeated attempts, reshares, second routes and repeated forwards. Subscriptions and first shares have none.

## Runs

All are without verification, and only the last two rows had a quiet host (a CPU wait of 5 s in 284 s). The first row has the early forms of the remedies, with the wrong step; its virtual CPUs waited 2,822 s for their host in 454 s.
The next two had 14 cores of a host with a load average near 100, and their data on tmpfs. In the runs with an infinite ratio, all processes stalled for 50 to 300 ms at a time.

| host | `slow_nodes`: 1.75, 2.0, 2.5 | `exchange`: 1.5 | `pauses`: 1.5 | `hot_overload`: 1.75 | `peak_faults` on tmpfs: 2.5 |
| --- | --- | --- | --- | --- | --- |
| 32 cores | 1.77, 2.07, 2.50 | 1.64 | 2.17 | infinite | 2.26, 2.48, 2.66, infinite |
| 14 cores | 2.24, 2.11, 2.12 | 1.475 | 1.452 | | |
| 14 cores | infinite, 2.25, 2.17 | infinite | infinite | | |
| 32 cores, quiet | 1.43, **2.004**, **2.59** | 1.483 | 1.461 | 1.27; 1.58 | |
| 32 cores, quiet | 1.46, **2.05**, 1.79 | | | | |

**`slow_nodes` still fails.** The slowest trade of each missed window was within 80 ms of its onset. In the second quiet run, a batch of a healthy coordinator was 2 ms late in region 4 just before it, and its slot took the slow path.
In the first, several nodes that were not throttled also stalled for 6 to 16 ms before each onset, for an unknown reason.
