# A rebuilt store was several times its source

**Found by.** An independent, model-run test of storage.

**Symptom.** An empty replacement filled a disk of the size of its peers'.

**Cause.** That of [collection_inflates_store](collection_inflates_store.md).

**Fix.** The same: the receiver of a snapshot tries to compress every row.

**Tests.** In `internal/server/storage`: `TestCopiesOfRowsAreNoLargerThanTheOriginals`.
