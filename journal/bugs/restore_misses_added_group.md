# A restore overwrote a write in a group that was added during its verification

**Found by** a model-run test of backups.

**Symptom.** `restore` exited with 0, a client's key had the backup's value, and the new nodes had not been closed.

**Cause.** The command read the cluster's status once, possibly hours earlier. Its check for keys also skipped the rows of a shard that neither group owned at the end of a move.

**Fix.** Each step that must reach all nodes runs between two strict reads of the groups, and is repeated if they differ. The check for keys includes unowned rows.

**Cost.** Two strict reads for each step. A row that a group has yet to drop after a move can refuse a restore until it is gone.

**Test.** `backup.TestRestoreFindsAKeyInAGroupThatItsStatusLacks`, `TestSuccessfulCommandsRestoreEveryKey`, `admin.TestCutHasOnlyTheShardsThatTheGroupOwnsInItsSlot`.
