# A backup kept the rows of a quarantined source

**Found by** an independent, model-run test of backup and restore.

**Symptom.** If the operator stopped or rebuilt a quarantined source before the backup ended, the backup kept its wrong value and exited 0.

**Cause.** The command asked only whether a source was in the state `quarantined` at that moment.

**Fix.** It also reads the mismatches that the peers report, and each part records the identity of its source's store. A part is discarded
if that store has been replaced, since the cluster forgets a quarantine after the rebuild. Polling would miss what happens while the command
is interrupted. The cost: a source that is rebuilt for any other reason also repeats its group's copy, or fails the backup if the group has
already released its cut.

**Test.** `backup.TestBackupDiscardsPartsOfAStoppedSourceThatItsPeersContradict`, `TestBackupDiscardsPartsOfAReplacedStore`.
