# A replica without a free block never discarded its store

**Found by.** An independent, model-run test of rebuilds on full disks. The replica requested a snapshot every 3 s and failed with `the write was canceled`,
although the snapshot fitted four times in the space of its store.

**Cause.** A write to `incoming/` is canceled while the store may be [discarded](snapshot_without_space.md), but only those of rows and records were reported as a lack of space.
The first write is the manifest. Its second write had the same gap, and the copy counted as complete before it, so the installation would have stopped the server.

**Fix.** One function writes the whole directory, and its caller converts every canceled write. The space is checked before the first write, which otherwise
waited without a report if the store was not redundant. A retry after a lack of space no longer logs that no peer serves the snapshot.

**Tests.** `storage.TestStoreWithoutAFreeBlockReportsTheMissingSpaceAndIsThenDiscarded`, `storage.TestCanceledWriteOfTheManifestRequiresADiscard`.
