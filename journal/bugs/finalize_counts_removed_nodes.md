# `upgrade finalize` was refused because of nodes that had been removed

**Found by** a model-run test of changes of the topology, in 4 of 4 runs.

**Symptom.** A group was removed, and its nodes stopped after the others had been upgraded. `upgrade status` named no remaining node, but every `finalize` failed with `ran an earlier release`.

**Cause.** A node refuses its promise while its last handshake with any peer showed an earlier release, and could never repeat that with a stopped one.

**Fix.** It forgets a node of a removed group that does not answer. One that still runs the earlier release keeps blocking `finalize`, which would cut it off from the consumers of the change feed.

**Test.** `versioning.TestOnlyARemovedNodeOfTheEarlierReleaseMayBeUnreachable`.

**What failed.** The first version panicked if the peer was in a group that the node's layout lacked. Such a peer counts as joining: `versioning.TestUnreachablePeerOfAnUnknownGroupIsNotTakenForRemoved`.
