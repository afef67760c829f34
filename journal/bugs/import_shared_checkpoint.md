# Two imports shared one checkpoint

**Found by** a reading of the code, and then reproduced on real processes.

**Symptom.** An import was suspended, and the same command ran to its end with exit code 0. When the first continued, it returned 1,024
of 100,000 keys to their earlier records and then failed with `ID_REUSED`.

**Cause.** The second run took the first for ended. It revoked the batches that the first had listed, but not those that it sent later.

**Fix.** `import` locks its checkpoint, and a second one exits 1 at once. `restore` takes no lock: its keys are distinct, and the nodes
refuse its batches before the cluster opens.

**Test.** `TestCommandsWithAnIdleInputPipe` in `cmd/forestamp`.
