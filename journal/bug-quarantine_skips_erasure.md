# A quarantined node erases nothing (open)

An independent, model-run test of real processes found it. A deleted value outlived `erasure_bound_s`.

**Cause.** Erasure and retention measure time in applied slots, and the vote log rotates only on a write.

**Fix.** None yet. Besides a final pass, it needs a safe deletion of records that other groups may need, and an atomic rewrite of the vote log.

**Test.** `TestStoreWithoutFurtherBatchesErasesValues`, an expected failure.
