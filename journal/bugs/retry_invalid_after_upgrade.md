# The retry of a committed write was invalid after an upgrade

**Found by** an independent, model-run test of upgrades.

**Symptom.** A write with 4 MiB of keys committed on the first release. After the upgrade its retry returned `INVALID`, `NOT_COMMITTED`.

**Cause.** The bound on the response, which that release lacked, was checked before any lookup of the stored result.

**Fix.** If such a request brings an ID, its attempts are lookups: the home group returns the stored result and never evaluates them. Only
without a result is the call `INVALID`, which now takes one commit latency.

**Test.** `TestWriteBeyondALimitIsInvalidOnlyWithoutAStoredResult`.
