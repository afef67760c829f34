# A host with an outdated endpoint omitted the shards that its group had gained

**Found by** a model-run test of backups.

**Symptom.** One node was cut off while a group was removed. A backup on two hosts, one of which used that node, and its restore all exited with 0. The new cluster had 973 of 2,000 keys.
For the same cause, a backup or an export failed if the cluster's first move ended between its start and its cut.

**Cause.** At revision 0 of the endpoint's shard map, the command took the initial layout without asking the replicas. The restore counted groups, not shards.

**Fix.** The shards of a group always come from a replica that holds the cut. A restore opens the cluster only once it has each shard exactly once; see [the design](../backup-completeness.md).

**Cost.** One call for each group.

**Test.** `backup.TestHostsCopyTheShardsThatTheirEndpointHasNotSeenMove`, `TestRestoreDoesNotOpenAClusterUnlessItHasEachShardOnce`.
