# Erasure stopped on a nearly full disk

**Found by** an independent, model-run reading of the code. A test of the store reproduced it.

**Symptom.** Deleted values stayed in the files for as long as the disk had no room for a compaction of 64 MiB.

**Cause.** The pass retried that step for ever. No later pass began, so row files were not erased either.

**Fix.** A step over users' keys that does not fit replaces one table's range at a time, as the [shrinker](bug-deletions_fill_disk.md) does. Stored results still need a compaction,
and every step needs 1% of the disk free.

**Test.** `storage.TestValuesAreErasedWithoutRoomForACompaction`.
