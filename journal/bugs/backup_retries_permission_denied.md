# A backup without the role admin was silent for a minute

**Found by** an independent, model-run test of the clients, in 4 of 4 runs. 83e5266 reported the error after 0.3 s.

**Cause.** [An earlier fix](backup_read_slot_hang.md) retries the choice of a slot on other replicas, and did so for every error.

**Fix.** The errors of admin calls keep their gRPC code, and a denied permission is not retried.

**Test.** `backup.TestDeniedPermissionIsNotRetried`.
