# A start without one record file deleted all earlier ones

**Found by** an independent, model-run test of storage.

**Symptom.** With the third of four record files moved away, a node started, logged nothing, and deleted the first two. Putting the file back did not help.
The change feed and its peers' catch-up lost those slots; no row was lost.

**Cause.** The retention deletes files after a flush, so the metadata can list files that are gone. A start took any gap up to `records_needed_after` for such a deletion.

**Fix.** Every deletion first creates the empty file `SLOT.deleted`, as those on a full disk already did, and a gap above it is an error. The previous release reads that marker too.
It writes none itself, so below format version 6 the oldest files may still be absent, but only together with their index files. Each deletion costs one more sync of the directory.

**Tests.** `storage.TestMissingRecordFileThatNoGroupNeedsPreventsTheStart`, `storage.TestRecordsThatTheLastFlushDeletedPermitTheStart`.
