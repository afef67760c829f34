# A joining group whose nodes were down kept all groups from deleting records

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** While a change waited for its new nodes, the active groups kept 190 MiB of records with a limit of 16, and deleted values beyond the erasure bound, although the new group owned no shard.

**Cause.** Records stay until every other group has resolved their slots. A joining group counted, because it may have been activated since, and with late clocks could then share a write in an earlier slot.

**Fix.** Before the first move, the node that drives the change waits until each destination has decided the slot of the activation, as it already did for that of the addition. A group that is joining
in a state that is current through some slot thus needs no report up to there. A node of the previous release does not wait, so the rule applies from version 6.

**Cost.** Two strict reads per destination before the moves begin.

**Test.** `protocol.TestJoiningGroupKeepsNoRecordsFromVersion6`, and for the wait `cluster.TestJoiningGroupIsNotPreparedUntilItHasPassedTheSlotOfTheState`.
