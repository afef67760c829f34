# An idle replica with a full disk was not discarded

**Found by.** A model-run review of the [discard for erasure](waiting_replica_skips_erasure.md).

**Symptom.** Without load, a replica whose flush waited for space still had its store after 120 s, the whole erasure bound of the test.

**Cause.** An empty batch needs no space, nor does a record in a reused file. The applied slot thus stayed ahead of the peers' durable slots, so the store was neither redundant nor behind.
The same condition guards the [discard after deletions](full_replica_ignores_deletions.md).

**Fix.** Both discards are planned from the durable slot, once a majority is 10 s ahead of it. The next batch then waits for the flush, so the peers pass the applied slot. The condition for the discard itself is unchanged.

A version that made the protocol request a snapshot for a blocked store was dropped: it added probes and a field of the view, and acted only once no peer had the next record.

**Cost.** None until a discard is due.

**Test.** `outagetest.TestIdleReplicaWhoseFlushIsBlockedErasesDeletedValues`.
