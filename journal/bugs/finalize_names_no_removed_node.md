# `upgrade finalize` named the running nodes of a removed group only by number

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** `upgrade status` said that all nodes support version 6, and `finalize` then failed for "the nodes with the IDs [3]". Those were removed, but still ran the earlier release, as the removal requires for a day.

**Fix.** The error names each one's group and region, says that it is removed, and what to do. The procedure includes such nodes. `upgrade status` still lists only members, since no node asks a removed one for its status.

**Test.** `versioning.TestOnlyARemovedNodeOfTheEarlierReleaseMayBeUnreachable`.
