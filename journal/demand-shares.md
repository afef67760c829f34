# Shares of memory by demand

## Problem

Read allowances, reservations and the budget of an outage were divided by the number of coordinators, and the evaluator's window by the number of groups.
At 1,000 nodes and the default budget that leaves 225 KiB of allowances, 22 KiB of reservations and 37 shared tasks, however idle the others are.
The queues also stopped growing at 512 MiB, so a node of 64 GiB had those of one of 4 GiB.

## Decision

A coordinator gets an equal share, or its fraction of the load that the group announces, up to a fifth. The fraction uses the smaller of its load now and
200 ms ago, so that it counts only calls that the announcement includes. The evaluator tells each group its fraction of the recent tasks, which applies up
to a sixth. The shares can thus total twice the memory in theory, but only if the coordinators without load also fill theirs. Nothing changes for
five coordinators or six groups.

Rejected: a fifth of what is unused, as for the windows. All coordinators may start at once, and would then take 200 times the memory. An excess of calls only delays.

The cap of 512 MiB kept a slot below the 2^20 attempts that a version can number. That bound now applies to the slot itself.

## Measurements

In the simulator, one seed each. All nodes coordinate three trades a second, and an equal share is always that of 1,000 nodes. One coordinator
then runs 100 trades/s that read a value of 24 KiB. The figures are round trips in its second second, without an error in any run.

| nodes | equal shares, median | by demand, slowest | by demand, slowest of the first second |
| --- | --- | --- | --- |
| 30 | 17.1 | 0.92 | 4.07 |
| 200 | 14.3 | 0.95 | 2.96 |
| 1,000 | not run | 0.97 | 2.48 |

The evaluator's window was expected to limit three hot accounts with 6,000 trades/s at 200 nodes, and did not: 1.19 with either. It does when every region lacks
a replica of one of them, so that reports come from other regions. Then 4,703 of 5,956 trades completed by demand, and 3,258 of 6,125 with equal shares.
Both miss the contract, at 3.7 and 4.2 round trips.

## Load that moves between coordinators

[On 30 servers](thirty-servers.md) at 135,000 trades/s, up to 15,000 calls a second waited at a full window while no server lagged by more than 125 ms.
That load alone used up the base window, so each coordinator was limited by its own past rate. Clients leave a noisy node for another
several times a second, which changes nothing for the group, but made the calls wait at their new coordinator.

Now only the load above its mean of 1.5 s uses up the base window, unless the group is congested. While the local replica, which announces the load,
is not healthy, a coordinator gets a fifth of the last mean. In the simulator, the slowest call after a move takes 1.04 round trips instead of 1.56,
and 1.44 instead of 2.30 beside a paused replica.

## What remains

A share takes 300 ms to follow a step. The queues above 512 MiB ran only in a short test with a budget of 16 GiB, which did not fill them.
