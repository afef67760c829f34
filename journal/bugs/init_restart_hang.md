# A restart during init left a cluster that never committed

An independent, model-run test found it on real processes. Nodes that restarted while `init` waited for another, or crashed just after it
created the cluster, stayed `rebuilding` for good.

**Cause.** Only the memory of a process recorded that `init` had found its directory empty. After a restart the disk counted as lost, and a group
needs a majority of complete disks.

**Fix.** A node stores its nonce before it answers `init`. Once it has an identity that names that nonce, it logs its disk as complete and removes the file.
Only the process that drew the nonce is trusted, so a copy of the directory is an ordinary old disk. Collecting the nonces a second time
would not have covered the crash. Concurrent `init` commands receive the same nonces, and node 0 still accepts one identity. The cost is a few fsyncs during `init`.

**Test.** `identity.TestRestartDuringInitLeavesACompleteDisk`.
