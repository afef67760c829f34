# A partition with the hash 0 was taken for its whole group

**Found by** an independent, model-run test of group outages.

**Symptom.** While such a partition was blocked, its healthy group refused 98% of all other writes.

**Cause.** In the list of congested partitions, 0 stands for the whole group.

**Fix.** That partition is listed under the hash 1.

**Test.** `TestBlockedPartitionWithHashZeroIsNotListedAsTheWholeGroup`, `TestBlockedPartitionWithHashZeroIsRefused`.
