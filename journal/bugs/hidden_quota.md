# A quota that `statfs` does not show (partly open)

**Found by** a model-run reading of the code. A file system in memory that returns `EDQUOT` and reports free space reproduced it. The test machine's kernel lacked quotas on tmpfs and XFS, and no real one was tried.

**Symptom.** A store whose writes waited for the quota of its user never counted as out of space. It was thus never discarded, neither for a smaller snapshot nor for erasure.

**Cause.** Only the deletion of records allowed for a quota. Every other decision used the free space of the file system.

**Fix.** While a write waits after `EDQUOT`, every sample has no free space.

Until that write the node did not know the limit, so puts could take the space that deletions need. Every sample now includes the quotas that `quotactl_fd` reports. A limit that is learned from
the first error comes too late, and a periodic trial allocation would compete with the vote log.

It was run once on ext4 under Debian's Linux 6.1 in QEMU, with a user quota and then a group quota of 40 MiB. The store was low on space after 31 MiB of rows, no write had blocked, and deleting half of them ended that.
CI has no kernel with quotas, so `disk.TestQuotaLimitsTheDiskUsage` covers only the arithmetic.

**Open.** That call needs Linux 5.14, and NFS and ZFS do not implement it. The file system in memory stands for those.

**Tests.** `storage.TestStoreAtItsQuotaIsOutOfSpaceUntilItIsDiscarded`, and `storage.TestStorageIsLowOnSpaceBeforeItReachesItsQuota`, expected to fail.
