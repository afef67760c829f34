# Exit code 0 means complete and restorable

**Problem.** Ten tests with real processes made `backup`, `restore` or `export` exit with 0 and lose up to half of the keys. The commands trusted a node's cached
layout, a status from hours before, a count of groups, or that nobody else wrote their files. Three rules replace those assumptions.

## The layout comes from the cut

The shards of a group are those that a replica owns in the held cut. The list of groups comes from a strict read through group 0. If that fails, the
active groups are still copied: a backup must be able to finish from the last holder of its cut.

| option | why not |
| --- | --- |
| Take the status with the highest epoch | It proves nothing if the command reaches only nodes that trail. |
| Read the cluster state from the cut of group 0 | That cut is released once group 0 is copied, possibly before another host starts. |
| Let `--prepare` store the layout on the replicas | It adds state to the server, and does not reveal the incomplete backups that already exist. |

## A restore counts shards, in the current groups

Each host adds one number for each of its groups to the restore's state: the sum of the hashes of its shards' numbers. The cluster opens when those add up to the sum
over all shards. A bitmap of 2^20 shards would exceed the 64 KiB of an identity, and a count would miss one shard that is absent while another is there twice.
The field belongs to version 6, so a cluster at version 5 takes only a whole backup, which one process can check.

Closing, the check for keys, the expiry of request IDs and opening each run between two strict reads of the groups, and are repeated if those differ.
A node that is added later takes the state with its identity.

## Finished output is written once

A result has another name than the progress that precedes it, so no late write reverts it. Two backups in one location are separated by a claim: each writes a name of its own, and
then lists the others. Both can fail, but both cannot succeed. `If-None-Match` would be shorter, but storage that ignores the header would be unprotected, and storage that refuses it would take no backup.
The first claim had one name for all hosts of a backup, and they collided on its temporary file. Earlier releases ignore both new files when they restore.

## Test

`backup.TestSuccessfulCommandsRestoreEveryKey` drives the commands' code against mock nodes, with seeded group changes, outdated endpoints, interruptions and late writes.
The previous release fails 17 of its first 20 seeds. `-backup.seeds` runs more.
It also found a bug in the first version of these rules: resumed through an outdated endpoint while group 0 was down, a backup finished only the groups that the endpoint knew.
