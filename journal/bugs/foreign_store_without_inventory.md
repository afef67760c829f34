# A directory without `INVENTORY` accepted another group's store

**Found by** an independent, model-run test of [the store's markers](merged_foreign_store_accepted.md). In 3 of 3 runs the node answered that confirmed keys were absent.

**Cause.** Such a directory takes its ID from the store's marker. The store then counted as marked, so its first key was not checked.

**Fix.** It is checked whenever the directory has no ID.

**Test.** `server.TestMarkedStoreOfAnotherGroupIsRefusedWithoutAnInventory`.
