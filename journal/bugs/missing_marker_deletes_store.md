# A missing manifest marker made a node delete its store

**Found by.** An independent, model-run test of storage.

**Symptom.** Without the empty file `store/state/marker.manifest.*`, a node started without an error and deleted all its row files.

**Cause.** Pebble creates a new database if it finds no marker. The first collection then found no address in any row file.

**Fix.** `checkStore` requires the markers and the manifest if the directory has an identity, a record directory or a durable slot. It runs before anything of the store is deleted, so restoring the marker restores the node. `ErrorIfNotExists` alone would not cover a damaged manifest. A complete snapshot in `incoming/` was trusted in the same way after a restart; its ranges are now checked again.

**Tests.** In `internal/server/storage`: `TestMissingDirectoryOrMarkerPreventsTheStart`, `TestReceivedSnapshotIsCheckedAfterARestart`.
