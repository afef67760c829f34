# A delayed backup could hold a part of a restore

**Found by** a model-run reading of the backup's code. A model-run test reproduced it with real processes.

**Symptom.** A backup, an export or a base took its cut during a restore that had begun after the command.

**Cause.** The test for a restore used the status from the command's start.

**Fix.** The holders of the cut are asked once they have reached it. The cut is refused if one is restoring, or if a restore ended after its slot.

**Cost.** One status call to each holder.

**Test.** `backup.TestCutIsRefusedIfARestoreHasBegunSinceTheStatus`.
