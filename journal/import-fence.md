# A fence row stops the late batches of an import

**Problem.** A batch can wait in a paused node and apply after its command has ended, over the records of a later import. Each load listed its request IDs on disk before it
sent them, and later loads revoked those: from the checkpoint, and then from copies under `$TMPDIR`. That could not reach another host, and cost an fsync before each batch.

**Choice.** Each group has one system row. A load overwrites it before its first batch there, and every batch requires the version that the load has last seen.
A false condition returns the current version, so a running load sends the batch again under a new ID without any read. A load whose context has ended sends nothing more.

The fence had been rejected for two reasons. Scans and backups would show it, which system rows now prevent. And concurrent imports would fail each other, which was a wrong
guess: each overwrites the row once, so each of the others repeats one window. Expiring all earlier IDs, as `restore` does, needs the admin role and ends the retries of other clients.

**Cost.** A write's condition holds its partition, so the batches of a group execute in order. One replica executes on one goroutine anyway, and loads keys ahead.
Five replicas and the commands shared 8 cores with other work, so the times are noisy; the runs alternated.

| load | revocation, s | fence, s | servers' CPU, s |
| --- | --- | --- | --- |
| 1.5 million records, 310 MB, no delay | 12.2, 8.5, 8.2 | 7.6, 7.5, 8.5 | 36 to 41; 35 to 38 |
| The same, with round trips of 70 to 190 ms | 11.1, 11.5, 10.6 | 10.7, 10.4, 10.4 | 35 to 40; 37 to 38 |
| Three imports of 83 MB in three regions, started together | 10.8, 8.4, 11.0 | 8.6, 11.6, 11.6 | 33 to 35; 33 to 35 |
| The same, started 1 s apart | 9.4, 13.6, 11.3 | 11.1, 16.0, 13.0 | 33 to 37; 37 to 41 |

The last row shows the repeated windows, about 2 s in all. The runs with the fence also had cheaper checks of CSV cells, which saved the command about 2 s of CPU.

An interrupted load used to wait for all its attempts, for up to 10 s. Safety no longer depends on their results, so it waits 2 s.

**If shards move.** A fence belongs to a group. A late batch then tests the fence of the shard's earlier group, which a later import may never overwrite. Once any shard
has [moved](shard-moves.md), an import therefore overwrites the fences of all groups.

**If a group is removed.** A running load kept testing that group's fence, so every attempt was excluded, and the load failed after 90 s with "6 attempts reached too few replicas".
A test hid this in 2 of 6 runs by repeating the command. A node now refuses a client's call that names a system row of a removed group, and the load then tests the fence of group 0 for those keys.
That is safe: group 0 is never removed, every later load overwrites its fence, and no attempt that names a removed group can still apply.

Reading the layout again was rejected. It would have to regroup the open batches, and only keeps them in one group; a resumed command gets that too.
The refusal is not in the coordinator, because the simulator sends such calls there to stand for outdated shard maps.

**If the first node is outdated.** The status of a cluster has one node's cached state. If that predates a join, an import would omit the fence of the new group. It therefore reads the groups
strictly before its first batch, and so needs group 0 at its start. A restore does not: the topology does not change until it is complete.
