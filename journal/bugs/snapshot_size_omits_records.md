# A snapshot's size omitted the records that a failed group needs

**Found by.** A model-run reading of the [check for a snapshot's space](snapshot_without_space.md). A test of the store reproduced it.

**Symptom.** With 1 MiB of rows and 23 MiB of needed records, a receiver on a disk of 24 MiB copied until it was low on space, and then chose to discard its store, although the
snapshot did not fit without it either. Another receiver reported that "the remaining 0 MiB" needed 1 MiB more.

**Cause.** The manifest had only the size of the rows. A snapshot also holds the records and deferred attempts that other groups need, and those grow throughout a group's outage.

**Fix.** The manifest states their size, and the copied records count as progress. The same function answers a [blocked store](full_replica_ignores_deletions.md), whose estimate omitted the deferred attempts.

With records as progress, `storage.TestDiscardAndSnapshotSurviveCrashAtEveryWrite` failed once: a recovered copy that was worth 2 ms waited for a source that had lost the snapshot. The size of a copy now counts only from 250 ms.

**Cost.** A source may read one record index per request.

**Tests.** `storage.TestSnapshotSpaceIncludesTheNeededRecords`, `storage.TestSnapshotSpaceIncludesTheDeferredAttempts`.
