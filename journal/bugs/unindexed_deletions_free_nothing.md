# Deleting keys outside the point index freed nothing

Found by an independent, model-run test of full disks. After the deletion of 47 of 72 MiB of rows, a node still refused puts 75 s later.

**Cause.** Only rows with a slot in the point index add to the estimate of garbage. The others were counted only after a fifth of all keys had changed.

**Fix.** A node that is short of space counts its garbage after any deletion. That scans the ordered index, for at most a third of the time.

**Test.** `storage.TestNearlyFullDiskCollectsDeletedRowsOutsideThePointIndex`.
