# Real machines

## Problem

The goal is 180,000 trades/s for 10 minutes within the contract (p99.99 ratio at most 2.5, no refusals) on separate machines, then
with pauses and a lost region, then 360,000. **The first is met, in one run. The contract with faults and
at 360,000 is missed.**

## Setup

Sixty servers (12 groups) and ten load machines, each a virtual machine with 8 AMD EPYC cores and 32 GiB, in five sites with the round
trips of `scenarios/cluster/mission.toml`. The product's emulation is off, and wall clocks are set up to 47 ms wrong in either direction.
The load is that scenario's at other rates and durations: Zipf 0.7, and two hot accounts with 9,000 trades/s (less in proportion if the
run's peak is below 180,000). The memory budget is 2,048 MiB unless noted. Each row is one run, and ratios are those of the worst region.

- **Links are tunnelled** through user space on the machines' own cores. At 180,000 trades/s a machine has about 2.7 busy cores, half of them the server's.
- **Machines are shared,** and were not selected. Over 20 s, the servers of one region each lost up to 1.4 cores to other tenants.

Only the runs that say so checked the invariants.

## Steady load

| build | load | result |
| --- | --- | --- |
| 34103e0 | `mission.toml`: 180,000 for 10 minutes | **p99.99 1.65**, median 1.24, maximum 2.60; 56 of 109,219,381 trades late, none refused; 447 µs and 1.72 frames per trade; peak RSS 1,646 MiB |
| 6110769 | 180,000 for 30 s, with the default budget of 1,024 MiB | p99.99 1.66, none late; peak RSS 755 MiB |
| 0a31e29 | the same with 8,192 MiB | p99.99 1.57, none late; peak RSS 2,889 MiB; 463 µs per trade against 405 |
| an earlier one | a ramp with 8,192 MiB | collapse at 135,000; first-touch page faults are an unconfirmed suspect |

In the 10-minute run, the history of the first minute (11.5 million calls) is strictly serializable, and the other seven invariants hold over the whole run.
Of its late trades, 53 were re-stamped and 3 hedged. It was not repeated, on other machines or on a later build. On another set of 60
machines, an earlier build held short steps from 60,000 to 270,000 with no late trade.

## Scaling

Steps of 8 s on eb0ae72, in thousands of trades per second, each with its p99.99.

| groups | within the contract | first step outside | per group |
| --- | --- | --- | --- |
| 3 | 60: 1.45, 75: 1.63, 90: 2.17, **105**: 1.92 | 120: 3.12 | 35.0 |
| 6 | 120: 1.44, 145: 1.66, 170: 1.47, **195**: 1.93 | 220: refusals | 32.5 |
| 12 | 210: 1.56, 250: 1.73, 280: 1.53, 310: 1.72, **335**: 1.82 | 360: refusals after 6 s | 27.9 |

That is 93% of linear from 3 to 6 groups and 86% from 6 to 12; the target is 80% from 6 up. The steps are 7 to 14% apart, so the
margin is within the resolution, and 8 s do not show a sustainable rate. Twenty-four groups were not run.

## Overload

| build | load | result |
| --- | --- | --- |
| before the evaluator's repair | 330,000 for 3 s amid 180,000 | collapse, with no recovery in 15 s |
| after it | the same | none late, maximum 2.22 |
| eb0ae72 | 360,000 for 60 s | collapse after 1 s; 132,000 completed per second |
| d11b076 | 360,000 for 30 s | collapse after 2 s; 216,000 completed per second |
| eb0ae72 | 700,000 for 3 s amid 180,000 | most trades failed for 11 s after the burst; 25 s after it, 3% were still late |
| d11b076 | the same | the median was back at 1.64 within 1 s, but 6 to 70% of each second's trades were late for the remaining 25 s |
| 0a31e29 | the same | **no late trade from 2 s after the burst**; p99.99 1.78 from 3 s after it |

Above its capacity the cluster completes less than at it, because a lagging replica causes more work. Comparing the first 360,000 run with the
10-minute run, per completed trade: 1,174 µs against 447, 1.16 report pulls against 0.0004, and 0.85 duplicate attempts against 0.02.
d11b076 no longer defers the attempts of a backlog that still advances, and in 0a31e29 a lagging replica no longer keeps whole frames
alive. Other changes lie between these builds, so neither gain is isolated. 360,000 was not run on 0a31e29.

## Faults

At 180,000 trades/s for 80 s: from 10 s, ten nodes in turn pause for 300 ms, one every 2 s; one node is killed at 32 s and started at 37 s;
a whole region is killed at 45 s and started at 55 s. That region's own clients get no result meanwhile.

| build | p99.99, 0 to 44 s | p99.99 of the survivors, 47 to 55 s | late trades of the survivors | refused | the node caught up at | the region at |
| --- | --- | --- | --- | --- | --- | --- |
| 7e334c2 | 2.54 | not evaluated | 61,419 | 10,096 | 50 s | 78 s |
| f9ac118 | 2.23 | 3.22 | 121,289 | 10,459 | 50 s | 72 s |
| eb172f1 | 2.34 | 2.84 | 509,879 | 192,716 | not by 61 s | not by 80 s |
| 0a31e29 | 2.60 | 3.14 | 135,430 | 84,043 | 50 s | 71 s |

- The run on eb172f1 passed all eight invariants, on the full history of 15,171,982 calls.
- **The region's return is worse than its loss.** Most of the survivors' late trades follow it, and some get no result. On 7e334c2 and f9ac118
  the largest cause of a late result was the headroom, which averaged 370 to 400 ms for those trades instead of 105.
- A second, smaller episode of late and failed trades comes about 20 s after the region's restart, around the end of its catch-up. Its cause is unknown.
- **Taking effects instead of executing the own log** (3ef2783, in eb172f1) was meant to shorten catch-up, but the lag kept growing. 6110769 reverts it, which restored the earlier times.
- Before the [start-up fix](roles.md#what-went-wrong), killed nodes did not return during the run. With a region down, the survivors then fell 1 to 2 s behind.

**Power loss** of all 60 servers at 180,000 trades/s, on eb2c523, dropping unsynced writes: all eight invariants hold, on the full history of
9,413,926 calls. The servers were started again within 3 s. Counted from the loss, results resumed after 12 s and the last late trade came after 18 s.

## Lessons of the single event loop

Before the [roles](roles.md), on servers of 6 cores and mostly with Zipf 0.5, nine groups met the contract at 80,000 trades/s for 6 s. Twenty-two
completed 174,000 per second for 10 minutes, but refused 2.8%. Two hot accounts collapsed 23 groups at 180,000.

- **BBR** was the hosts' default. Every 10 s it limits a connection to 4 packets in flight, and a link with a frame every few
  milliseconds then stalls for up to a round trip. With CUBIC and a newer build, p99.99 fell from 4.4 to 1.71. The first guess, stolen CPU,
  was wrong; `ss -ti` showed a window of 4. Peer sockets now replace BBR. All later runs also changed the system's default and disabled
  slow start after idle, so the socket option was not measured by itself.
- **False losses.** Host stalls looked like retransmissions, so nodes sent every frame twice, on 1,473 sockets each. A stall now counts
  only if the kernel saw packets out of order. Some links [still get copies](grid-or-direct.md#measurement).
- **Hedging.** Among 20 nodes one is always silent for 15 ms, and each such silence repeated 200 ms of its calls: up to 30% of all attempts.
- **A slow replica** delayed its whole region, and among 110 servers there was nearly always one. Selecting machines helped only for minutes.
- **Frames grew with the cluster,** and the tunnel saturated at about 9,000 per second. See [grid routing](grid-or-direct.md).
- **The final read** sent batches of 500 keys across all groups, which an overloaded cluster refused for 90 s. By pair of groups it took 3 s for 5.8 million trades.
