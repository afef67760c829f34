# A load of large values took about 1 GiB of memory

**Found by** an independent, model-run test of import and restore.

**Symptom.** Both commands peaked at about 1 GiB with values of 1 MiB.

**Cause.** Only the count of the batches in flight was bounded, and such a batch has four times the usual size.

**Fix.** Their bytes are bounded too, by default at 64 MiB for each group and 512 MiB in all. In one run with 400 such values and one group,
the peak was 325 MiB instead of 580 MiB, and the import took 10.5 s instead of 9.5 s.

**Test.** `importer.TestLoadBoundsTheBytesOfLargeBatchesInFlight`.
