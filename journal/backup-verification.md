# A second replica verifies each shard of a backup

**Problem.** A backup trusted its source unless something later spoke against it: a quarantine, a rebuild, a peer's record. That took probes after
each group, a final check, and a comparison of rows for a source that did not answer. Fourteen files in [bugs/](bugs) concern that mechanism, and three were open.
A wrong value that the scrubber had not reached, in a pass of 3 days per TB, was copied with exit code 0.

**Choice.** While one replica sends the rows, another hashes the same shards of the same cut, and sends 32 bytes for each. The command hashes the rows that it receives.
Equal digests make a shard final, so nothing that happens to a replica afterwards matters.

| option | why not |
| --- | --- |
| Ask for the digests after each part | The second read is as slow as the first and has the same rate limit, so it would follow the copy by a part, or double its time. |
| Let the source send its own digest | It would not cover the transfer, and the command must hash the rows anyway to verify a file. |
| One digest for a part | Parts end by time, so the second replica could not start early. Three replicas that are each wrong in another shard would never agree. |
| The scrubber's 64-bit hash | SHA-256 made the second replica no slower than the source, and the manifest keeps the digest for years. |
| A majority for every shard | With five replicas it costs a third read, and fails more often. After any difference all replicas are asked, and the most frequent digest wins. |

Two replicas can share an error if one has copied from the other. A difference without a majority that the scrubber knows therefore still fails the backup. If one of the two [reports an unverified copy](bugs/backup_verified_by_a_copy.md), the other replicas must agree too.
At first only the source and the verifier reported such differences, and only until each shard's end. An independent review restored the probe of all replicas at the end of the group and of the command.
It also disputes a shard whose source and verifier are both contradicted, which takes five replicas. A dispute about effects names no shard, so all its replicas are asked for their digests.

A group that cannot reach a second replica gives up after a minute, but only once all other groups have ended or stalled too: their exports can fill a link's queue. Stalled
groups do not count, so they cannot wait for each other.

**Cost.** One group of five replicas and the command on 8 shared cores, 1.5 million rows, 310 MB. Six alternating runs, three of them without the rate limit, which did not bind.
The times include the 2 s before the cut, and the servers' CPU about 0.2 s of idle work each.

| | time, s | CPU of all servers, s | of the source | of the second replica | of the command |
| --- | --- | --- | --- | --- | --- |
| before | 5.03 to 5.25 | 4.6 to 5.2 | 3.8 to 4.0 | 0.2 to 0.3 | 4.7 to 4.9 |
| after | 5.30 to 5.73 | 6.9 to 8.2 | 3.7 to 4.0 | 2.6 to 3.2 | 5.4 to 5.8 |

**Many shards.** An export lists its shards, which exceeded the 64 KiB of a request from about 27,000 in a group, so every backup failed. A request now lists at most 16,384.
With 65,536 shards an almost empty group took 5 s, against 2.6 s in format 2. The maximum of 2^20 is [still slow](bugs/backup_many_shards.md).
