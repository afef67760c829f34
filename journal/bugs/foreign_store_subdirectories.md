# A node served another group's store whose subdirectories were copied over its own

**Found by** an independent, model-run test of the operator's tools. In 3 of 3 runs the node answered that confirmed keys were absent.

**Cause.** Only the top directory of a store had a marker.

**Fix.** [Each subdirectory has one](merged_foreign_store_accepted.md).

**Test.** `storage.TestSubdirectoryOfAnotherStoreIsRefused`.
