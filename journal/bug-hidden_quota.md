# A quota that `statfs` does not show (partly open)

**Found by** a model-run reading of the code. A file system in memory that returns `EDQUOT` and reports free space reproduced it. The test machine's kernel lacked quotas on tmpfs and XFS, and no real one was tried.

**Symptom.** A store whose writes waited for the quota of its user never counted as out of space. It was thus never discarded, neither for a smaller snapshot nor for erasure.

**Cause.** Only the deletion of records allowed for a quota. Every other decision used the free space of the file system.

**Fix.** While a write waits after `EDQUOT`, every sample has no free space.

**Open.** Until that write, the node does not know the limit. It is not `disk-full` 4% earlier, so puts can take the space that deletions need, and an operator must raise the quota.
A limit that is learned from the first error comes too late for that, and a periodic trial allocation would compete with the vote log. `quotactl_fd` could read it, but was not built without a test.

**Tests.** `storage.TestStoreAtItsQuotaIsOutOfSpaceUntilItIsDiscarded`, and `storage.TestStorageIsLowOnSpaceBeforeItReachesItsQuota`, expected to fail.
