# A node served the store of another node

An independent, model-run test of damaged files found it on real processes. After `store/` was copied from a node of another group, `status` exited 0 and
confirmed keys read as absent.

**Cause.** Only `IDENTITY`, outside the store, names the cluster and the group. A start accepted any store that was not behind the durable slot.

**Fix.** `INVENTORY` holds a random ID, and the store an empty file with that ID in its name. A start refuses a store with another ID before it changes anything.
A store that this release has never opened has no such file, and gets [other checks](merged_foreign_store_accepted.md).

**Test.** `storage.TestStoreOfAnotherDirectoryIsRefused`.
