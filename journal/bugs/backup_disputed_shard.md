# A backup exited 0 although its replicas were known to differ

**Found by** an independent, model-run reading of the backup's code. Mock replicas reproduced it.

**Symptom.** With a mismatch that had no majority, `backup` copied one of the two values and exited 0.

**Cause.** The command read only the mismatches with a majority.

**Fix.** It records each shard that is disputed at its start, at the end of the group or at its own end in `disputed_shards` of the manifest, and exits 1, as does
`restore --verify-only`. The record outlasts a resumption, because an overwrite ends the mismatch while the cut keeps the old row. The files stay and can be
restored: a cluster in that state should not be left without any backup. A [later fix](backup_prepare_ignores_difference.md) covers the time between those checks.

**Test.** `backup.TestBackupFailsIfReplicasDifferWithoutAMajority`, `TestBackupIgnoresADifferenceWithAQuarantinedReplica`.
