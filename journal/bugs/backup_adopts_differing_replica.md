# A backup saw two replicas differ, copied the wrong one and exited 0

**Found by** an independent, model-run test of [the comparison of parts](backup_discards_complete_copy.md), in 3 of 3 runs. The correct source was down, and the only other holder of the cut had an altered value.

**Cause.** One replica's different rows discarded the copy, and left no record.

**Fix.** Unless a majority agrees on other rows than the part, its shards count as disputed. The command then writes the backup, names them and exits 1.

A test of that fix got exit code 0 with a wrong value in two more ways, each in 3 of 3 runs: a later discard erased the dispute, and two replicas that also differed from each other counted as a majority.
Disputes now outlast every discard, and only equal rows count. Only the shards of the first differing part are named.

**Tests.** `backup.TestOneReplicaThatDiffersFromAnUnreachableSourceDisputesItsShards`, `TestDisputedShardsOutlastASecondCopyOfTheGroup`, `TestReplicasThatDifferFromEachOtherAreNoMajorityAgainstASource`.
