# Release checks: seeds, upgrades and earlier bugs

A model that wrote none of the code ran these checks on 9c5416e, on a shared host with 32 cores and a load average of about 200. They found no loss and no wrong answer, and two bugs.

## 50,000 new seeds

Each family ran from its first seed plus 40,000,000, in 8.3 core-hours in all. The seeds moved 60,342 shards, aborted 8,041 moves, added 5,645 groups and removed 4,831.

| First seed of the family | Adds | Seeds | Failed | Core-seconds per seed |
| --- | --- | --- | --- | --- |
| 0 | | 10,000 | 0 | 0.35 |
| 1e9 | Discarded stores | 2,500 | 0 | 0.38 |
| 2e9 | An administrator | 2,500 | 0 | 0.60 |
| 3e9, 3.5e9 | Ranges, `DeletePrefix` | 5,000 | 0 | 0.37 |
| 7e9, 7.5e9 | Shard moves | 15,000 | 1 | 0.91 |
| 8e9, 8.5e9 | Shard moves, and added and removed groups | 5,000 | 2 | 1.46 |
| 1e12 | Replaced processes | 10,000 | 0 | 0.10 |

All three failures are of progress within 30 s. That limit is unchanged, so the last two seeds still fail.

| Seed | Cause | Evidence |
| --- | --- | --- |
| 8040002421 | [A bug](bugs/snapshot_at_delivered_slot.md): a bare majority stalled. | The seed passes with its fix. |
| 8040001200 | A replica with 16 KiB of queues catches up slowly, because its mailbox of 2 KiB drops answers. | It is ready after 30.6 s, or after 9.1 s without those drops, and every later check passes. |
| 7540003195 | Such a replica has a backlog of 4 KiB, so each write of its store holds a few attempts, and takes about 100 ms. | It is ready after 39.6 s, with or without the drops, and every later check passes. |

The last two need queues far smaller than a server's.

## Upgrades

Real processes of each release got 60,000 imported keys, and transfers from 24 HTTP clients that also put, overwrite and delete. Under that load the check ran step 1 of the
[changelog](../CHANGELOG.md#upgrade), killed every node with SIGKILL, and ran step 3 with the new binary. It then required:

1. that all rows and versions equal a model of every acknowledged write, and that each write in flight has applied wholly or not at all;
2. the original response to the retries of the last 960 acknowledged writes, on another node;
3. equal checksums, and the model again after new writes and a second SIGKILL, and after the rebuild of a node and the addition of a group under load;
4. that the old backup restores every write that was acknowledged before it, with the new binary and with the old one, and that a retry is then `EXPIRED` on the new one.

| Release | Writes before the kill, 3 regions and 2 groups | 5 regions and 1 group |
| --- | --- | --- |
| fc8c833 | 7,816 | 9,021 |
| 236bde6 | 6,871 | 8,504 |
| 83e5266 | 7,103 | 8,679 |
| 35f793f | 8,227 | 7,714 |
| All four in turn, each killed | 14,024 | |

All nine runs passed, and so did the four of three regions on 1e7be36. The steps needed no correction. With a put in the model that was never sent, the check fails.
TLS and stores above 100 MB were not covered.

## The 91 scripts that reproduce bugs of earlier releases

In the first run 86 passed. Four needed another set-up, one of them a script that had passed without testing its second half.

| Script | Change |
| --- | --- |
| `drained_cluster_summary` | `drain --force`. |
| `ended_quarantine_outvotes_correct_replica` | `attest` after the replacement. |
| `replaced_process_complete` | `attest` at the end. It had passed while the group waited for an operator, and now requires the acknowledged value on every node. |
| `collection_inflates_store` | It waits up to 110 s until the disks are half empty; 60 s failed once. After its burst the vote log had 64 and 85 MiB, against 46 and 68 MiB on 35f793f, until its free segments were deleted. With a wait it still fails on 83e5266. |

The output of `replaced_process_complete` showed [the second bug](bugs/blocked_group_read_overloaded.md), a misleading error code.

Two scripts depend on free CPU time:

- `large_puts_delay_trades` took 1.31 s against a limit of 0.75 s, beside five other scripts and the seeds on five cores. Without other scripts it took 0.15 to 0.25 s in four runs, and 0.17 to 0.41 s on 35f793f.
- `reconnect_storm` is written for six cores, and passed both runs there, with a highest p99 of 0.6 and 1.3 s. On five, which a passing run used to 95%, its set-up failed once, and two of five other runs failed
  7,518 and 8,769 calls. The one run of 35f793f there failed 6,941. A restart under 5,000 TLS clients thus still fails calls if the host lacks the CPU time for their handshakes.

A second run on ded1f4f, with those changes, passed 90; `collection_inflates_store` passed once its wait was raised to 110 s.

## After the last fix

On 75a427a, all 91 scripts passed, and so did the upgrades of the four releases with three regions. So did 10,000 new seeds from offset 70,000,000, in the same proportions.
