# A backup does not wait for its source after a long comparison

**Found by** an independent, model-run test of backup, in 2 of 2 runs. The source was down, and the last replica with the cut restarted over 60 s into a comparison.
The command exited 1, although the source returned 3 s later. A rerun succeeded.

**Cause.** The minute for the source's return begins before the comparison.

**Fix.** The minute begins after the first round that fails. Any replica with the cut can [verify the shards](../backup-verification.md).

**Test.** `backup.TestReplicaIsAskedAgainAfterALongComparisonFails`.
