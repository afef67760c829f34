# Replicas of an idle group were called slow while two others were down

**Found by** a model-run test of the status page.

**Symptom.** With two of five replicas paused in an idle cluster of two groups, `status` reported one to three of the others as slow, and the manual sent the operator to their CPU and disk.

**Cause.** The report used the protocol's opinion of the node, which also covers its wait for decisions. Without a fast quorum an idle group's decisions are late, and the replicas' lags differ.

**Fix.** A node trails only while it also has a decided attempt that is unresolved. The protocol's opinion is unchanged, since it should route around any lag.

**Test.** `monitoring.TestNodeThatOnlyWaitsForDecisionsDoesNotTrail`. On real processes, two runs before the fix blamed three replicas each, and one after it none.
