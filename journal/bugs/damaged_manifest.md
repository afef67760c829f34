# A damaged manifest rolled the store back

**Found by.** An independent, model-run test of storage.

**Symptom.** After one flipped bit in `MANIFEST-*`, a node started at slot 0 and deleted its row files.

**Cause.** Pebble takes a record with a wrong checksum for the end of the manifest.

**Fix.** Each flush records its slot in `INVENTORY` before the vote log may delete it. A start opens Pebble read-only and refuses a lower slot. Without an inventory, the deleted chunks that remain in the log give the bound. A scan of the manifest's checksums would miss a truncation. The cost is two more syncs per flush, off the commit path, and a second replay of the manifest per start.

**Tests.** In `internal/server/storage`: `TestLossOrDamageOfAnyFileIsReportedOrHarmless` removes, truncates and damages every file of a directory; `TestVoteLogRevealsLostFlushesWithoutAnInventory`.
