# The only correct replica deleted its store during a known difference

**Found by.** An independent, model-run test of the operator's tools.

**Symptom.** `status` said "rebuild none of them". The disk of the only correct replica filled, and it discarded its store and copied the wrong value. The difference ended without any operator.

**Cause.** Slots alone decided whether a store was redundant. A snapshot for a replica behind all records deleted the store likewise.

**Fix.** The server follows the advice of `status`: a store that a mismatch without a majority names is never redundant, and no snapshot replaces it. The replica waits as it does
for disk space, and still votes. `status` says how to end the wait. That is the deletion of `SCRUB`, not of the directory, which would count against the limit on lost writes.

| option | why it was not built |
| --- | --- |
| Save only the differing rows, and replace the store | A round finds the first differing row of at most 16 shards. Others may derive from it, and the pass may be days from them. |
| Stop the roles, as in a quarantine | The group would lose a voter that may be its only correct one. |

**Cost.** A replica that falls behind all records during such a difference needs an operator, even if it is the wrong one, because it can no longer be compared.
Until then it erases nothing, and no command reads its rows.

**Tests.** `TestDisputedStoreIsNotRedundant`, `localcluster.TestSnapshotReplacesADisputedStoreOnlyAfterItsScrubFileIsDeleted`.
