# A store of 2 MiB kept up to 1 GiB of garbage

**Found by.** The project's own test suite.

**Symptom.** `TestDiskUseFollowsLiveData` failed now and then on a slow disk.

**Cause.** Each flush of that test leaves 2 MiB of garbage, and a slow run has more flushes. No collection started below 1 GiB or 2% of the disk, and a growing file of up to 32 MiB is never collected. This comes from the code and a unit test; the failure of the fault test was not reproduced.

**Fix.** The allowance is at most four times the live rows, or 8 MiB, and a file is closed at a quarter of the store, or 2 MiB. Stores under 256 MiB are collected more often.

**Tests.** In `internal/server/storage`: `TestSmallStoreKeepsLittleGarbage`.
