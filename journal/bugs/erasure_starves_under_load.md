# Under a steady load, deleted values outlived the erasure bound

**Found by.** An independent, model-run test of storage.

**Symptom.** With 20 writes per second, an erasure pass never finished, so no later pass started.

**Cause.** Pebble starts a manual compaction only while no automatic one is due, and the pacer made each automatic one last until the next was due.

**Fix.** While a manual compaction waits, the others run at 96 MiB/s or more. A rate alone guarantees nothing under a heavy load, so from a deadline on flushes wait too: a sixth of the bound into a pass, or one minute for a step of the conversion from format 2. Writes can then stall until the due compactions are done.

**Tests.** In `internal/server/storage`: `TestCompactionRateRisesWhileErasureWaits`, `TestErasureFinishesWhileAutomaticCompactionsAreAlwaysDue`.
