# Without its manifest marker, a node answered that committed keys were absent

**Found by.** An independent, model-run test of storage.

**Symptom.** A node of a one-region cluster became ready with an empty store.

**Cause.** That of [missing_marker_deletes_store](missing_marker_deletes_store.md): nothing compared the store with what the vote log had already deleted.

**Fix.** The same check, and the durable slot in `INVENTORY`, which also covers a missing or older `store/`.

**Tests.** In `internal/server/storage`: `TestMissingDirectoryOrMarkerPreventsTheStart`, `TestOlderCopyOfOneDirectoryPreventsTheStart`.
