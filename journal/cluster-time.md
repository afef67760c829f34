# Cluster time

## Problem

In fc8c833 every node measured all five replicas of group 0 and followed the median of those that it reached, each a smoothed copy
of its own wall clock. That had three faults.

- **A step was followed at once, and can never be undone,** since slots only grow. Three clocks in 2227 took the cluster there. Request
  IDs saturated in 2200, so every write was then `EXPIRED` for good. Beyond 2248 a slot does not encode, and the simulator run failed.
- **The median of three reachable clocks is decided by two.** With two regions down, two clocks one hour ahead moved cluster time.
- **Group 0 exchanged heartbeats with every node:** 99 peers and 1,150 frames/s on an idle reference of 100 nodes.

The figures below come from the tests of package `clock`: 15 nodes, one-way delays up to 96 ms with exponential jitter of mean 1 ms,
heartbeats every 100 ms, wall clocks 50 ms off in alternating directions, and drift up to 100 ppm. Options without a figure were
rejected by argument and not built.

## How time reaches a node

| option | outcome |
| --- | --- |
| Every node averages its neighbors | Any bias of the offset estimates feeds back and becomes a rate error. |
| Follow the local replica of group 0 | A region depends on one node. The spread exceeded 1 ms (1.3 ms) with that node throttled. |
| Measure the local replica, share that in the group, follow the median | Chosen. The largest spread is 0.71 ms, with any one node paused, throttled or silent, two regions lost, or all wall clocks stepping. |

A node forwards only its own measurement, never its result, so there is no cycle. One measurement suffices, because it already stands
for a majority: two groups whose majorities share a single region still agree. The busiest idle node of 100 now has 23 peers and sends
394 frames/s (`forestamp-sim scale`). A start synchronizes in 0.40 s, or 1.04 s with two regions down.

## Missing clocks

With *m* of 5 clocks measured, the true median lies between the third highest and the third lowest of them.

| option | outcome |
| --- | --- |
| The median of those measured | A start with two of three clocks an hour ahead is an hour ahead. Losing two regions moved time by 26 ms. |
| The lower bound | Never ahead, but two clocks that are behind slow it by 1 ms a second, and one such clock kept a restart a month behind. |
| Each node holds its cluster time between the bounds | Nothing holds the nodes together, so they drift apart for as long as a region is down. |
| Each *base clock* holds between the bounds; cluster time is a function of the base clocks | Chosen. Base clocks may drift apart, but all nodes compute the same function of them. |

That function is the lower bound, since an error ahead is permanent and one behind is not. So while two replicas are down, one
slow *oscillator* among the other three slows cluster time; a fast one, or any wall clock, does not.

## Steps of a majority

| option | outcome |
| --- | --- |
| Follow at once | One bad time server expires every retry and every ID from a caller's clock, for good. |
| Never follow while running | A suspended host, or a cluster started before its clocks were set, stays behind until all of group 0 restarts together. |
| Follow after one hour | Chosen. The alerts fire after 5 and 10 minutes. Meanwhile the slew moves time by up to 3.6 s. |

A start cannot tell a month of downtime from clocks that are a month ahead, so it follows a majority by up to 366 days. Years after
2199 are never followed, which leaves 48 years of slots in the worst case. IDs now saturate in 2260, after the last slot, which alone
makes a data directory of 2227 writable. Its time stays in 2227: slots are part of every version. One past 2248 is not repaired.

## What each rule gains by itself

Each row removes one rule from the final code.

| without | result |
| --- | --- |
| the delay of one hour | three clocks move a running cluster by 100 years within 0.2 s |
| the limit of 366 days | a restart with clocks 100 years ahead follows them |
| the range of valid years | a new cluster with three clocks in 2227 starts there |
| adopting the base clocks of running peers at a start | restarting a replica with a wrong clock, with two regions down, sets time back by 220 ms |
| the 500 ms wait for the last replicas | a restart of all nodes with two wrong clocks begins 260 ms behind; the wait doubles a start with a region down, from 0.54 s |
| counting a wall clock that is 2 s off as missing | one wrong clock shifts the median to another correct one, by 1 ms a second |
| stepping a base clock back to its peers | three oscillators that are 10% fast for 30 s, one after another, move time by 2.9 s |
| halving the slew from 0.2% | the largest spread is 0.90 ms in place of 0.71, since samples are up to 200 ms old |

## What failed

The first version let a base clock end its start-up in the same instant in which it stepped. When invalid wall clocks were corrected,
the first replica to step was then pulled back by the majority that had not yet, the others adopted it, and the cluster stayed seven
years behind. A large step now restarts the start-up period.

The simulator passed 7,482 ordinary seeds, and 3,725 of a temporary profile with wall errors of up to 230 years in any number of nodes,
combined with restarts, partitions and rate errors.

## Steps of a monotonic clock

In 236bde6, a step of one node's monotonic clock by an hour moved every node by an hour. All offsets are relative to that clock, so the
stepped node extrapolated its peers' times by the same hour and found itself confirmed. It closed an hour of slots, and its peers
followed it, because they assume that only a majority can have confirmed such a lead.

| option | outcome |
| --- | --- |
| Count only the peers that are heard | Not enough. Ordering reads the stepped clock before the network role has published a new view. |
| Stop following the highest peer | Not built. After a real, brief lead of a majority, that peer would vote NO until its closed slot. |
| Compare with the time that a majority has *reported*, without extrapolation | Chosen. The check is made at each use, and the local clock is on one side of it only. A replica that hears no majority takes the confirmed time from a peer; without that, a star of regions stopped voting. |

That left the stepped base clock as a vote. With three regions and one down it is not outvoted, and the returning replica adopts it.
A node cannot tell a step from a pause, so after any gap of 2 s it takes a new boot ID, which voids the measurements at both ends of each
link, and withholds its base clock until it has compared it with its peers'. It then has the right time after about one round trip.

A step below 2 s was not detected until [later](bugs/monotonic_step_amplified.md). Without that, the node is ahead for up to 4 s, and then slews the last 250 ms at 2%. If it is the only source of
the reference time for a group, cluster time can move by that step. One seed in about 20,000 had two such steps adopted by a restarting
majority, so a starting clock now ignores a single running one that is 500 ms ahead of both the decided slots and the wall clocks.

The suspected omission in backups was real. The cut was two seconds after the chosen replica's clock, and a replica that had not yet
seen a majority's step exported a state from before acknowledged writes (2 of 2 runs, with 1.9 s of inbound delay). Asking a majority for its time would
have narrowed that only, since a status is up to 100 ms old. The cut now follows the slot of a read in every group, which needs no clock.
