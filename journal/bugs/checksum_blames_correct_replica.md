# `checksum` blamed the correct replica

An independent, model-run test of real processes found it. It advised a rebuild while `status` advised none.

**Cause.** It had its own majority rule, which counted copies.

**Fix.** Both use `admin.ListContradicted`, the [rule for copies](early_copy_outvotes_correct_replica.md). The command hashes whole stores, so any unverified copy excludes a replica.

**Test.** `TestCompareNamesOnlyTheGroupThatDiffers`, `TestMismatchWithoutMajorityQuarantinesNoReplica`.
