# The cuts of failed backups displaced that of a running export

**Found by** a model-run reading of the backup's code. Mock replicas reproduced it.

**Symptom.** Each backup that could not write its first manifest left a cut for an hour. At 16 cuts a node released that of an export.

**Cause.** No command released such a cut, and a node chose the earliest expiry, although an export's lease is only 5 minutes.

**Fix.** The command releases a cut that no manifest names. A node releases the least recently renewed one.

**Cost.** None.

**Test.** `backup.TestBackupReleasesACutThatNoManifestNames`, `admin.TestAbandonedCutsAreReleasedBeforeARenewedOneWithAShorterLease`.
