# Moving shards

## Problem

A group that joins must receive shards, and one that leaves must hand them over, while trades keep 1.75 round trips at p99.99. A hot account takes
9,000 trades per second, and may be in any shard. [The manual](../docs/architecture.md#groups) describes the result.

## Options

| Option | For | Against |
| --- | --- | --- |
| Copy from a cut, follow the change feed, release, acquire | A shard depends on one group until the switch. | The switch pauses a shard for two round trips. When many shards move, that delays an estimated 0.08% of the trades; the percentile allows 0.01%. The bytes cross regions. |
| The same, with the acquisition stamped in advance and carrying the feed's tail | No pause | A second mechanism beside the first, which remains as its fallback. Tasks must wait for it without loading keys. |
| Stall the whole group at the switch | No rule for each shard | It delays all of the group's trades. |
| The destination fetches a row from the source at its first use | The switch comes first. | A store has no version for "deleted since the switch", and scans need both groups. |
| **Mirror: the destination takes part in every attempt on the shard** | The switch only removes a participant, so nothing waits. Values travel within each region, as reports. | The objections below |

## Objections to a mirror

| Objection | Answer |
| --- | --- |
| Only a key's owner gets its name and value, and reports omit an integer's payload. | The program of the mirror has the keys and values too, and the source reports whole values. |
| Versions depend on the group's other attempts in the slot. | The source's report has its version, and a record has one for each installed write. |
| Nothing conflicts with a range of keys. | No range is locked. A transfer names its keys, and the mirror covers those created later. |
| Stored results must move, and an ID can be 24 h ahead. | They are mirrored and copied like rows, through the ordinary write path. A transfer takes the oldest creation time among its results as that of its ID, so it expires no later than they do. |
| "Announced ahead" assumes timing. | Only latency does. The source refuses an attempt without its mirror, so it commits nothing alone, whenever either row is written. |
| Deferred attempts cross the switch. | Reads are mirrored as well, so the destination's own queues order them. Keys are listed only by replicas that have resolved every attempt without a mirror. |
| The evaluator builds reports by itself. | A refusal is a mark in the program, which the evaluator and a deferred record receive. It precedes the verdict of a lookup. |
| A drop is more than a range deletion. | It is ordinary deletions, behind the deferred attempts of their partitions. They update the row cache and the point index. |
| A shard depends on two groups during the copy. | It does. A move is limited to 8 GiB for each destination, and is aborted once the destination is blocked. |

## Rules and their planted bugs

| Rule | Detected by |
| --- | --- |
| A group checks its role in every shard of an attempt. | seeds |
| The source requires its mirror. | seeds, with coordinators that miss changes of the map: after 48 seeds, and 188 without them |
| Copies keep their versions. | seeds |
| Stored results are copied, and are mirrored. | seeds |
| Keys are listed after the mirror's first slot, by replicas that have resolved it. | seeds |
| A failed transfer is repeated. | seeds |
| An ownership row only rises. | seeds |
| Slots wait behind an unresolved ownership row. | serial model |
| The evaluator and the store get the mark of a refusal. | serial model |
| A mirror queues reads. | a script |
| A mirror gets whole values. | serial model |
| A delayed drop spares a shard that has returned. | serial model |
| After the copy, the source serves no read without the log. | a script; 400 seeds did not |

## Measurements

In simulated time, with five regions, 20,000 trades per second, two hot accounts that move and pauses of 300 ms, the highest ratio was 1.53 to 1.55 in three runs.
Without a move it was 1.54 and 1.55. No call was stamped again.

`BenchmarkShardMove` (three regions 100 ms apart, rows of 2 KB, 200 trades per second) ran on a shared host with a load average of 90 to 160, where the worst second had a ratio of 3.05 without any copy.

| The transfers slow down for | MB/s | Ratio in the worst second of the copy |
| --- | --- | --- |
| their own waits | peaks of 101 and 107 | 2.7 and 5.7 |
| also the groups' lag, and two slow replicas | 30 to 52 | at most 2.2 |

On a quiet 32-core host, one run of 9595150c copied 8, 26, 48, 92, 132, 133 and 12 MB in consecutive seconds: 64 MB/s on average, since its 450 MB end soon after the ramp. The highest ratio was 1.28.

### `growth.toml` at full load

Two runs of 9595150c on that host, with 2,000,665 trades each. **Both failed.** Both kept every invariant. The CPU wait is the time that the virtual CPUs waited for the physical host.

| p99.99, 0 to 47 s (limit 1.75) | 47 to 100 s (limit 2.5) | late trades | of those, without a result | µs per trade | adding, s | removing, s | CPU wait, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **1.83** | **infinite** | 39,056 | 25,418 | 799 | 20.6 | 42.3 | 24 |
| 1.57 | **infinite** | 38,235 | 24,369 | 778 | 15.1 | 42.4 | 11 |

- Every late trade was in seconds 48 to 52. One replica of the leaving group and one of the new group are down from 48 to 51 s. All regions refused trades from about 49.3 to 52 s.
- The late trades with a result waited mostly for execution (8,453 and 8,640) and for reports (3,443 and 3,375). The execution lag reached 1.2 and 2.4 s, mostly in group 2, which had lost no replica.
- The longest fsyncs, 89 and 78 ms, were in second 49, and the fsync was no leading cause. [The cause](bugs/moving_hot_chain.md) was in the copy.
- The first run's first window had 128 slow trades of up to 2.34 at 8.9 to 9.4 s, around a pause.

## What failed

- An ownership row that was written after its announced slot cost about 1,000 calls a second attempt, and a ratio of 3.34. A phase now commits only while half of its lead remains.
- The listing of a hot shard's stored results chased the new ones. It now skips those that were mirrored.
- The simulator's check of rising versions was wrong twice: a transfer may install a version again, and a mirrored deletion has no version of the source.
- Two seeds with moves made no progress for 30 s, one of them the only failure among 6,014. [The cause](bugs/split_vote_waits_for_lagging_member.md) was not the move.
- With a ramp of a seventh in 200 ms, `BenchmarkShardMove` spent 4 of its 7 seconds below its rate. A flow now grows by half in 200 ms while its groups are idle: 103 MB/s on average and a highest ratio of 1.42,
  on a host whose virtual CPUs waited 6 s. With a wait of 53 s it was 36 MB/s and 2.26.
