# A restore counted shards that it had not loaded

**Found by** a model-run test of the fixes for complete backups.

**Symptom.** The previous release had stored group 1 as empty, and the group was copied again at the same slot. After a restore of the empty copy, that of the full one
loaded nothing and opened the cluster with 1,037 of 2,000 keys.

**Cause.** The decision to skip the load tested only the group's index, but the command then recorded the shard sums of its own manifest.

**Fix.** The load is skipped only if the cluster already has those sums. A cluster at version 5 stores none, so there it is skipped only once the restore is finishing.

**Cost.** At version 5, a command that is interrupted just after its load and has lost its checkpoint loads the rows again.

**Test.** `backup.TestGroupIsLoadedOnlyIfTheClusterHasTheShardsOfThatCopy`, `TestClusterOfVersion5IsLoadedOnlyOnceItsRestoreIsFinishing`.
