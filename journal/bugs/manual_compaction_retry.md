# A nearly full node could not stop

**Found by.** An independent, model-run test of storage.

**Symptom.** After SIGTERM during an erasure pass, a node spun for 30 s and exited with code 1.

**Cause.** A compaction without space failed with `ErrCancelledCompaction`, which `DB.Compact` retries without a limit.

**Fix.** It fails with an error of its own, and no step starts without space. A request that still waits behind failing automatic compactions is canceled by the scheduler just after a grant, when Pebble has no picked compaction and so cannot panic.

**Tests.** In `internal/server/storage`: `TestCompactionWithoutSpaceDelaysNeitherCloseNorCollection`.
