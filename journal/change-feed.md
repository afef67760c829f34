# Change feed

## Problem

A cursor over an outbox missed 11 of 1,800 trades. Consumers need every trade once, and a shard move and a continuous backup need one group's changes from any replica.
The slot records already hold the writes, so the feed stores nothing.

## Choices

| Question | Choice | Rejected, and why |
| --- | --- | --- |
| Where a page ends | Before the first pending attempt that the same read returns | The applied slot omits deferred attempts. The majority's durable slot is seconds late. The executor's resolved slot is equal to the choice, but is published only every 100 ms. |
| Where groups are merged | On the node that serves the call | In each client it would exist three times, and need access to every node. |
| The set of groups | Each page of group 0 has the count in its stored cluster state | A node's cached state may lag, and a new group's own transactions would then be skipped without an error. |
| Idle groups | A read that reaches the end asks the executor for an empty batch | A shorter idle interval would cost every cluster, also without a consumer. |
| Delivery | The reader polls every 50 ms | A subscription needs state on the replica, and a rule for slow subscribers. |
| The start without a token | Just before the [lowest decided slot](bugs/watch_default_start_replays_old_writes.md) of all groups | A clock that is ahead would skip a later commit. A replica that is behind refuses this read, or an empty one would start the feed at slot 0. |
| Expiry | Every replica lacks the records, or a majority has [deleted](bugs/watch_false_token_expiry.md) them and the rest is silent for 2 s | The first such answer is wrong after a rebuild. Waiting for all never ends after the loss of a region. |
| Records before format 5 | Expired | Without participants the join cannot verify that a transaction is whole. |

Only the chosen options were built.

## Measurements

`BenchmarkWatch`: 3 regions of 3 groups without delay or syncs, 10,000 trades/s, on 8 cores of a host with a load average above 140. That is below the host's capacity.

| Round | CPU per trade before, with and after a consumer, µs | Added | Lag p50, p99, ms |
| --- | --- | --- | --- |
| 1 | 238, 255, 262 | 2.1% | 66, 155 |
| 2 | 262, 283, 266 | 7.3% | 74, 177 |
| 3 | 266, 281, 275 | 3.8% | 66, 110 |
| 4 | 275, 282, 278 | 1.8% | 71, 113 |

Seconds to read a backlog, in two runs on that host:

| Interface | 120,000 trades | 100 transactions of 2 MiB |
| --- | --- | --- |
| Go | 0.8, 1.2 | 0.4, 1.1 |
| Command line | 1.4, 2.0 | 1.2, 2.4 |
| gRPC in Python, reading no field | 0.8, 1.4 | 0.4, 0.9 |
| Python client | 3.6, 3.8 | 0.7, 1.2 |

The Python client's conversion is the widest gap. Between the runs, named tuples and one time object per slot took it from 18.0 to 13.4 µs of CPU per trade, measured
apart. A faster consumer needs splits.

## What failed

The first Python client closed its channel in the generator. At interpreter exit that waited for a daemon thread that had stopped, so a program with an open watch never ended.
The reading thread now closes it.

A watch first read ahead whatever the size of a slot. With 12 groups and transactions that move 7 MB, four stalled consumers took a node with a budget of 1,024 MiB
from 434 to 953 MiB, and in a second run from 413 to 1,022. A slot above 1 MiB is now read only when the merger waits for it, which costs its replica a second read. The node then
went from 370 to 490 and from 431 to 499 MiB. The command read the backlog of 1.7 GB in 10.0 s before, and in 10.3 and 9.7 s after.

The first export accepted any two replicas that agreed, although one may have copied its error from the other. It now looks for disputes as a backup does.

## Limits of the design

- A slot is never split. A watch holds two pages per group, each up to 1 MiB over its size, and one larger slot of all groups. That memory is outside the budget, and bounded through the count of watches.
- Each split reads all groups. To filter at the source, every entry would need the shard of its transaction's first key.
- The feed reads every group that the state lists. Removing a group must record its last slot there, or the feed will wait for it.
- A slot waits for the [digests of a majority](bugs/archive_keeps_contradicted_value.md). The lags above were measured without that wait.
