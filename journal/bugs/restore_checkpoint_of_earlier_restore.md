# The checkpoint of an earlier restore made a host skip rows

**Found by** a model-run test of backups.

**Symptom.** In a second rehearsal on one cluster, a host joined the restore with a leftover checkpoint. The cluster opened with about 10,200 of 12,000 keys.

**Cause.** A checkpoint named the cluster and the backup, but not the restore. Only the host that found the cluster empty discarded it.

**Fix.** It names the restore, and any other is discarded. Only a checkpoint that covers all rows lets a run succeed on a cluster that is already open.

**Cost.** A restore that the previous release began loads its unfinished groups again from the start.

**Test.** `backup.TestHostThatJoinsARestoreIgnoresTheCheckpointOfAnEarlierOne`.
