# One changed bit in a restore's checkpoint dropped keys

**Found by** an independent, model-run test of backup and restore.

**Symptom.** With `record_count` changed from 12288 to 32288, the resumed restore exited 0 without 20,000 of 40,000 keys.

**Cause.** The file had no checksum, and a restore does not read the records that it skips. An import compares those, but would have
revoked the wrong request after a change of a pending ID.

**Fix.** The checkpoint has a checksum of all its members, and a corrupt one is refused. One of an earlier release has none and still
resumes, unless it has an unknown member, which may be the checksum's damaged name. Each save encodes the checkpoint twice.

**Test.** `importer.TestChangedBitCannotAlterACheckpoint`, `TestCheckpointOfAnEarlierReleaseOpens`.
