# A backup saw two replicas differ, copied the wrong one and exited 0

**Found by** an independent, model-run test of [the comparison of parts](bug-backup_discards_complete_copy.md), in 3 of 3 runs. The correct source was down, and the only other holder of the cut had an altered value.

**Cause.** One replica's different rows discarded the copy, and left no record.

**Fix.** Unless a majority differs from the part, its shards count as disputed. The command then writes the backup, names them and exits 1.

**Test.** `backup.TestOneReplicaThatDiffersFromAnUnreachableSourceDisputesItsShards`.
