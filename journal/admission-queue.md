# Queueing at a full window

## Problem

On 30 servers at 180,000 trades/s, nearly all missing results were refusals while most cores were idle. A load generator that stalled for 280 ms
had 5,712 trades refused. A window follows its completion rate, which a stall lowers just before the backlog arrives. The client's 2,000 retry
tokens are 55 ms of a region's load, so it could not repeat the refused calls.

## Decision

A call waits at a full window for half of its timeout, at most 750 ms. Each window has its own queue, so a call waits only for a resource that it needs.
A call that has waited in vain shows a lasting overload. The window then refuses at once, reads first, until it has had no refusal for 300 ms.
A waiting call is acknowledged, because a client hedges all calls of a node that owes it an acknowledgement.

`peak_faults.toml` shortened to 38 s, with one stall of a client added, alternately on a 32-core host. The histories were not verified.
The virtual CPUs waited 150, 26 and 19 s for their host in the runs before, and 122, 67 and 2 s in those after.

| build | trades without a result, of 1.84 million | late or without a result | µs per trade |
| --- | --- | --- | --- |
| before | 41,563; 3,648; 990 | 156,832; 47,537; 15,037 | 325; 278; 292 |
| with the queue | 0; 0; 0 | 39,854; 19,327; 10,910 | 297; 305; 259 |

It costs latency at the start of a lasting overload: in the simulator, at twice the capacity, the median of the first 2 s is 4.0 round trips instead of 2.2.

## What failed

Each row is the simulator at 10,800 trades/s and a capacity of 6,600, with clients that hedge and retry.

| version | longest queue delay of a group, ms | lowest rate over 200 ms |
| --- | --- | --- |
| No queue | 279 | 6,055 |
| A waiting call may fill its other windows to twice their limit | 897 | 3,000 |
| To nine eighths. Expected to be the fix, and it was not. | 784 | 3,260 |
| The same, and the completion rate is a mean over 700 ms instead of 200 | 313 | 5,680 |

Arrivals had paced the admissions. A queue fills a window at once, so results came in bursts, the rate over 200 ms was that of a burst, and the
window grew with each cycle.

Not built: serving the newest call first. It needs no second mode, but the oldest call of a stall would wait until the whole backlog has drained.

## Three further changes

| change | by itself, in the simulator |
| --- | --- |
| A dropped batch is stamped again without a budget | A dropped burst of 2,882 calls takes at most 1.59 round trips; with the budget it exceeds 1.7. |
| A coordinator may use a fifth of the base window that the group's announced load leaves, instead of an equal share | One coordinator's step to 4,000 calls/s among 200 nodes takes at most 0.96. At 30 nodes it takes 0.93, and over 1.3 with an equal share. |
| Three regions send results if every group has two healthy replicas among them | See below. |

Six groups at 6,000 trades/s, with 3,494 bytes per trade between regions when calm. The pauses have five seeds, and the slow nodes three.

| fault | bytes before | after | slowest trade before | after |
| --- | --- | --- | --- | --- |
| a pause of 300 ms every 350 ms | 4,208 to 4,253 | 3,963 to 4,007 | 1.52 to 1.88 | 1.50 to 1.62 |
| a slow node in every region | 4,427 to 4,459 | 3,918 to 3,963 | 1.81 to 1.88 | 1.85 to 1.87 |

All four changes together, alternately on the 32-core host, with shortened scenarios whose histories were not verified:

| scenario | before | after |
| --- | --- | --- |
| `client_stalls`, 10 s: refused | 16,254; 17,409; 16,192 | 0; 0; 0 |
| Two throttled nodes whose neighbors pause, 9 s: late | 1,515; 3,606; 683 | 436; 1,076; 944 |
| `hot_overload`, 16 s: mean trades/s | 37,318; 40,968; 39,115 | 41,491; 41,919; 41,321 |
| its unknown outcomes | 4,935; 1,314; 2,130 | 16,706; 23,408; 31,379 |
| seconds after its burst until no trade fails | 2; 1; 2 | 2; 3; 2 |

## What remains

Late trades remain while both nodes of a region are down, paused or throttled, since the scenario's clients have no other region.
The queue made `hot_overload` worse; see [the standing queue](standing-queue.md). The other limits are in [shares by demand](demand-shares.md).
