# A collection tripled the store

**Found by.** An independent, model-run test of storage.

**Symptom.** After deletions among compressible and incompressible rows, an erasure pass filled the disks.

**Cause.** The compressor skips up to 1 MiB after an incompressible row. A copy in key order interleaves rows of different flushes, so few such rows turned compression off.

**Fix.** Only a flush may skip. A copy tries every row, which costs CPU time for incompressible ones.

**Tests.** In `internal/server/storage`: `TestCopiesOfRowsAreNoLargerThanTheOriginals`.
