# A full disk must free itself

## Problem

While one group is down, the others keep every slot record. An audit filled disks of 1,500 MiB that way, and in 7 of 9 runs some node
stayed full after the group had returned. Three things formed a cycle:

- Retention ran only after a flush, which needs space.
- The store learned that records were unneeded from the next write batch, and the previous batch was still waiting for space.
- That permission also waits for the node's own group to resolve its deferred attempts durably, which is another flush.

A restart made it worse. Opening Pebble writes a manifest and waits for the compactions that are due, so the node never listened, and
SIGTERM waited 30 s for writers that waited for space.

## Options

| option | result |
| --- | --- |
| A ballast file that is deleted when the disk is full | Not built. The load takes the freed space at once, and the second restart finds none. |
| Keep only the records that hold reports for the absent group | Not built. It leaves holes in a sequence that catch-up reads as a whole, and stored results would still fill the disk. |
| Refuse new data before the disk is full | Kept. It alone lets a user delete keys, and keeps reads working. It does not help one replica with a smaller disk, or against another program's files. |
| Delete records without a flush, up to what the *other* groups have durably resolved | Kept, for a blocked write only. The node's own peers may then need a snapshot. Pending attempts, which used to be deleted with their records, now outlive them. |
| A reserve that only metadata may use, taken back after each write | Kept. A start frees as much as it takes, so it can be repeated. |

## What the first version missed

Runs with six processes, each on a tmpfs of 1,500 MiB, overwriting 9 MB of keys at 100 to 250 MB/s:

| version | runs in which a node was still full after 90 s | seconds until all were healthy, in the other runs |
| --- | --- | --- |
| 236bde6 | 1 of 3 | 22, 23 |
| first version, 9330c6d | 1 of 5 | 2 to 7 |
| with the first two changes below | 0 of 9 | 1 to 8 |

In three of those nine runs another file took every free block and the nodes were stopped and started twice. Each exited with status 0
within about a second.

- Overwrites never fill the write buffer, so nothing flushed for 4 s, and the vote log and the unflushed records took 700 MiB each. Neither
  can be deleted without a flush. Records now count towards a flush, and Apply waits at twice that amount.
- A replica goes on voting while its store is blocked, so its log took whatever was freed. It now leaves the last space to the flush.
- On a disk of 96 MiB, one log segment exceeded the margin of 4%. Both now scale with the disk.
- A compaction that did not fit waited for space while holding its partial output, so the deletions that would have made it fit were
  never written. It is now canceled. Pebble offers no switch for compactions during `Open`, hence the small scheduler of our own.
- The index of an unfinished record file needed one block at a start. The unit test had only finished files; a failed run of the
  process test on a busy host showed it in the log.

The threshold at which pinned records are deleted was 3% of the disk. On a file system of 252 GB with 7 GB free that would end a rebuild for
no reason, so all thresholds are now capped at about 1 GiB.

## Limits

If another program takes every block and the node has no records to delete, the node waits until that program's files are removed. A
copy-on-write file system may need space even to overwrite or delete; none was tested.
