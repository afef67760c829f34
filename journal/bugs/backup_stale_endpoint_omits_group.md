# A host whose endpoint listed a group as joining stored it as empty

**Found by** a model-run test of backups.

**Symptom.** The change was complete before `--prepare`, but one endpoint had missed it. Every command exited with 0, and the new cluster had 1,037 of 2,000 keys.

**Cause.** The command asked no replica of a group that its cached status did not list as active.

**Fix.** It first reads the groups with a strict read. A group counts as empty only if it is joining in a read that follows the cut, or was removed before the cut.

**Cost.** While group 0 is down, a command starts up to 10 s later, and fails for a joining group.

**Test.** `backup.TestGroupIsEmptyOnlyIfItIsStillJoiningAfterTheCut`.
