# Giving a region new addresses resumed a canceled change

**Found by** a model-run test of `topology`.

**Symptom.** After a canceled change, the `apply` that moves a region also resumed the moves of shards, while every group lacked a replica.

**Cause.** Every `apply` started a change if the groups had unequal shares.

**Fix.** One that changes addresses, and adds or removes no group, starts none. A later `apply` still balances the groups.

**Test.** `resharding.TestTargetThatOnlyMovesNodesResumesNoCanceledChange`.
