# A backup deletes a correct copy during a rolling restart, and then fails (open)

**Found by** an independent, model-run test of [the previous fix](bug-backup_source_rebuilt_after_checksum.md), which caused it, in 2 of 2 runs. The command exits 1.

**Cause.** The parts of a source that does not answer are deleted before their replacement exists. If every replica then restarts, none holds the cut.

**Option, not tried yet.** Keep the parts until they are replaced, and accept them if the source confirms its store meanwhile. The previous fix stays, because its bug restored a wrong value.

**Test.** `backup.TestBackupKeepsItsCopyIfTheSourceReturnsBeforeAnotherIsMade` is expected to fail.
