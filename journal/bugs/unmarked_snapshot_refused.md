# A crash during the installation of an earlier release's snapshot prevented every start

**Found by** an independent, model-run reading of the code, before any release had the check. A crash test reproduced it with a snapshot whose format version it set to 3.

**Cause.** A start refuses an unmarked store whose format is older than `INVENTORY` states. A snapshot that 83e5266 had received is such a store
from the rename that commits it until its markers exist.

**Fix.** The copy is marked before that rename, and a start reads the markers of a committed copy instead of those of the store that it replaces. The number of writes is unchanged.

**Test.** `storage.TestInstallationOfASnapshotOfAnEarlierReleaseSurvivesCrashAtEveryWrite`.
