# A row file of another data directory passed all checks

**Found by** an independent, model-run test of storage.

**Symptom.** After a row file was replaced by a peer's file of the same name, a strict read returned an overwritten balance.

**Cause.** A page's checksum covered only the file's number and the page's index, and replicas use the same numbers.

**Fix.** From format version 6, each store draws a random ID, with which its new row files begin. A foreign file then fails at its first read, and the node exits with the path.
A snapshot's copy has an ID of its own, so a file from before a rebuild fails too. Opening a file takes one more disk read.

The ID is in the metadata of the ordered index, and so becomes durable together with the first address that needs it. The one in `INVENTORY` was rejected:
that file and the store's markers may be lost today, which would have made every row unreadable.

The first version mixed the ID into each page's checksum. That also caught a file that was overwritten while open, but no program could then check or write a page without reading Pebble,
and the fault tests that alter a row behind a valid checksum stopped working.

**Limits.** Two files from before version 6 cannot be told apart, and stay until a collection rewrites them. A file that a running node has open is not checked again.
A table of another directory fails against the local checksum file, but passes if it has the same name and size and is copied together with its own. Log segments have random names.

**Tests.** `storage.TestRowFileOfAnotherStoreIsReported`, `storage.TestRowFileOfAStoreOfAnotherVersionIsReported`, `storage.TestRowFilesGetTheirMarkOnlyOnceVersion6IsActive`.
