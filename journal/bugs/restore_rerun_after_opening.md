# The rerun of a restore that had opened the cluster failed with "not empty"

**Found by** an independent, model-run test of restore, as a suspicion, and reproduced by leaving the checkpoint of a finished restore in place.

**Cause.** A command that is interrupted after every node has accepted the last phase asks for a rerun. That found no unfinished restore, and took the restored keys for a client's.

**Fix.** If the cluster's last restore is of this backup and complete, a command whose checkpoint has records reports success and removes it. Any other still fails, and says that the
restore is already complete. Neither writes to the cluster.

**Test.** `backup.TestResumedRestoreSucceedsIfTheClusterIsAlreadyOpen`.
