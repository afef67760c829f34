# A removed group hid the outage of another from the quorum alert

**Found by** a model-run test of the operator's tools.

**Symptom.** While the nodes of a removed group still ran, as the manual requires, `ForestampGroupWithoutQuorum` stayed silent through the outage of an active group.

**Cause.** The rule subtracted the groups with a working majority from `cluster_groups`. A removed group still votes, so it was counted on one side only. A joining group whose nodes were not scraped yet fired the alert instead.

**Fix.** Both sides count the groups that `status` calls serving. `cluster_groups` omits joining groups, and the new `group_serving` takes the other nodes out of the rule. An empty node counts no group,
because its cluster file may list one that has not been added.

A model-run test of that fix found a false alert: a node that was cut off during a removal kept the higher count. The rule now takes the count of the nodes with the latest cluster state.

**Test.** `deploy.TestAlertRules`, with the case of a removed group in `alerts_test.yml`.
