# Overload by substitution

## Problem

`scenarios/cluster/mission_faults.toml` on 0ddd257, with 60 shared machines of 8 cores at 180,000 trades/s, collapsed in all regions: from
82 s to 99 s while a region returned, and from 122 s to the end, while five nodes at a time restarted. It completed 103,407 trades/s, and
servers used about 2.4 cores.

| Per second, all servers | Before | In the collapse |
| --- | --- | --- |
| `nodes_found_slow` | 20 | 700 |
| `subscriptions` | 200 | 6,000 |
| `reshares` | 10 | 1,000 |
| `attempts_shared`, then counted once for all evaluators | 130,000 | 1,100,000 |
| `messages_forwarded` | 1,000,000 | 2,500,000 |

Each subscription from another region, each change of an evaluator and each stall made a replica describe all its shared tasks again, to
all its evaluators. Counted once for each evaluator, that reached 8 to 16 million descriptions per second in run 2 below, against about
200,000 without a collapse. They share connections with votes and batches, so further nodes became slow, which caused further subscriptions.

## Decision

- A reshare goes only to the evaluator that needs it.
- The replicas of a region reshare at most 24,000 tasks per second to their own evaluator, and as many to remote ones. That is about the
  usual input of one evaluator at this load; no other value was tried.
  At 22 groups that budget caused a collapse itself, and it [is deleted](evaluator-hand-over.md).
- A report that a pull brings from another region before a healthy local replica has made it causes a reshare, at most every 500 ms.

## Runs

All used one set of 60 shared servers with 8 cores and ten load machines, at 180,000 trades/s for 56 s, without verification of the history.
Region 3 is down from 8 s to 20 s. Five nodes stop one second apart from 35 s, and five more from 45 s. Each row is one run. The figures are the
worst region's p99.99 in round trips, with a limit of 2.5; the first column omits region 3.

| Run | Build | 10 to 35 s | 35 to 56 s | Refused | All without a result, mostly region 3 while down |
| --- | --- | --- | --- | --- | --- |
| 1 | Reshare budget, three further bounds, at most three result regions | 2.46 | 3.11 | 0 | 745,645 |
| 2 | The same build with all of these switched off | collapse | collapse | 3,958,981 | 7,006,669 |
| 3 | Reshare budget with the first two repairs below, three further bounds | 2.64 | 2.45 | 730 | 654,607 |
| 4 | As 3, and a reshare after a remote pull | 2.79 | 2.32 | 6,939 | 664,355 |
| 5 | As 4 without the three further bounds: **the decision** | 2.42 | 2.22 | 23,686 | 630,643 |

Run 2 collapsed at 3 s, before any injected fault, and completed 49,659 trades/s. The others completed 161,463 to 163,517. The differences among
runs 3 to 5 may be noise: some hosts took about a core from their server.

The frequent reshares had hidden lost chains. In runs 1 and 3, region 3 executed 400 ms late for 7 to 10 s after its return, on 20,000 pulls per second.
Two repairs did not end that: forwarding reports of tasks from an earlier epoch, and counting the reshare backoff from the last reshare
instead of from the oldest task. With the reshare after a remote pull it lasted under 2 s. The probable cause is that a task which is resolved from a
record forwards no reports.

## Tried and left out

Their effect was measured only together, and beside the reshare budget they showed no gain in latency or in completed trades.

| Bound | Reason to try it |
| --- | --- |
| One substitute if several groups need one; beyond a quarter of the groups only for absent nodes, or none | Subscriptions have no budget. |
| A replica waits up to 30 s to become active while over a quarter of its region catches up | The first active node receives all calls of its region. This probably explains the fewer refusals, but the region serves later. |
| A choice among four consecutive columns, and direct copies for slow relays only with up to four groups | The only healthy node of a region relays for all coordinators. |

The limit of three result regions lowered `messages_forwarded` during restarts from 2.1 to 1.5 million per second, with no gain in latency.

Not tried: a connection without votes for substituted, shared and pulled traffic; no loss copies under congestion; a budget for pulls;
a reproduction in the simulator.

## Dropped batches

`TestGroupsWithDifferentClusterTimesCommit` failed with 4 of 16 seeds before this work, and the new timing made its default seed one of those that fail.
When the network role's delay estimate exceeded the coordinator's headroom by 300 ms, it dropped all six attempts of a call at one instant.
From the second drop, the coordinator now adds the reported lateness to the next stamp. All 16 seeds pass.
