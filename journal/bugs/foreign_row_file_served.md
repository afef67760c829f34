# A row file of another data directory passed all checks

**Found by** an independent, model-run test of storage.

**Symptom.** After a row file was replaced by a peer's file of the same name, a strict read returned an overwritten balance.

**Cause.** A page's checksum covered only the file's number and the page's index, and replicas use the same numbers.

**Fix.** From format version 6, each store draws a random salt for the checksums of its new row files. A foreign file then fails at its first read, and the node exits with the path.
A snapshot's copy has a salt of its own, so a file from before a rebuild fails too. There is no cost in time or space.

The salt is in the metadata of the ordered index, and so becomes durable together with the first address that needs it. The ID in `INVENTORY` was rejected as its source:
that file and the store's markers may be lost today, which would have made every row unreadable.

**Limits.** Files from before version 6 stay unsalted until a collection rewrites them. A table of another directory fails against the local checksum file,
but passes if it has the same name and size and is copied together with its own. Log segments have random names.

**Tests.** `storage.TestRowFileOfAnotherStoreIsReported`, `storage.TestRowFilesGetTheirSaltOnlyOnceVersion6IsActive`.
