# A snapshot's receiver exceeded its memory budget

Found by an independent, model-run test of rebuilds. With `snapshot_rate_mib_per_s = 400` and values of 1 MB, a node with a budget of 256 MiB
peaked at 399 to 458 MiB.

**Cause.** The number of streams followed only the rate, up to 32 per source, and each holds several MiB.

**Fix.** All streams together get a quarter of the store's memory budget, and each source at least one. With a small budget, a copy over
long links can thus be slower than the configured rate.

**Test.** `storage.TestSnapshotStreamsFitTheMemoryBudget`.
