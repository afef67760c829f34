# --concurrency did not limit a single group

**Found by** an independent, model-run test of import and the command line.

**Symptom.** Input for one group had more transactions in flight than the flag allows.

**Cause.** The loader limited only the sum over all groups.

**Fix.** It counts each group.

**Test.** `importer.TestConcurrencyLimitsEachGroup`.
