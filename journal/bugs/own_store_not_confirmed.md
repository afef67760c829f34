# A cluster's own store of an earlier release was not confirmed

**Found by** `TestEarlierReleaseKilledUnderLoadKeepsEveryCommitAndResult`, once, on 2 contended cores. Two replicas of a group confirmed each other. The third started
1.4 s later, and logged that its store had no row or record in common with theirs. With three regions the group stayed down. Nothing was lost or served wrongly.

**Cause.** Samples compared the bytes of slot records. The two early replicas had replayed their logs, which overwrote every sampled row and wrote records of format 5
for the slots that the third held in an earlier format. With a region started 4 s late on purpose, the archives of formats 1, 2 and 3 all showed it.

**Fix.** A sample names attempts by slot and ID. The IDs of every release begin at a random number. A first fix hashed the decoded writes instead, and failed on
format 1, whose records hold programs and no writes. The test now has the variant `one region starts late`.
