# A replica's slot records kept it from copying a snapshot

**Found by** an independent, model-run test of the [check for a snapshot's space](snapshot_without_space.md), which had introduced it.

**Symptom.** A returning replica with 98 MiB of outdated records refused a snapshot that lacked 9 MiB. Once stores could be discarded, it deleted its whole store instead, or still waited if that was not redundant.

**Cause.** The check counted only free space. Records are deleted when space is short, which it never became, because the copy did not start.

**Fix.** Records that no other group needs, and free record files, count as space. If the copy fits with them, they are deleted before it starts, and the store stays. Otherwise none is deleted.

**Test.** `storage.TestSnapshotTakesTheSpaceOfRecordsOnlyIfItThenFits`.
