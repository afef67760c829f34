# A copy counted as verified although its wrong value had evaded the pass

**Found by.** An independent, model-run test of the scrubber.

**Symptom.** eu-0 had copied an altered item from us-0. The item then moved to a shard that the pass had already compared. The pass found no difference, eu-0 counted
again, and the next round quarantined the only correct replica.

**Cause.** Agreement on each shard, at different slots, was taken for agreement on the whole store.

**Fix.** Each replica sums the hashes of the slot records that it applies, and a round compares the sum since the last round with agreement. A row either stays unchanged
after its comparison or is written by such a record, so equal shards and equal sums prove equal stores. Otherwise the pass verifies only the rows from before its start.

**Cost.** One hash of each record, on the store's goroutine. A restart, a lost verdict or an attempt that only some replicas deferred makes the sums differ, which
prolongs the group's existing marks by a pass.

**Test.** `TestPassVerifiesACopyOnlyIfTheWritesDuringItWereEqual`.
