# `backup --slot` failed for a group that had joined after the cut

**Found by** a model-run test of the fixes for complete backups, as a lead.

**Symptom.** Without `--groups` the command exited with 1 and asked for a new backup, although its result verified.

**Cause.** The new group was active, and none of its replicas held the cut. That group alone cannot show whether it has lost the cut or never had it.

**Fix.** If the command's other groups hold all shards, a group without the cut is stored as empty. A restore reads a backup by the same rule.

**Cost.** None. A host that copies only some of the shards still fails for such a group.

**Test.** `backup.TestPreparedBackupNeedsAGroupWithoutTheCutOnlyIfThatHadShards`.
