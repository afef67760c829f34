# A quarantine hid a difference between the other replicas

**Found by.** An independent, model-run test of the operator's tools.

**Symptom.** us-0 had an altered balance and sold an item because of it, and ap-0 copied the sale. Once us-0 was quarantined for the balance, `status` omitted
the difference in the item, and a backup from ap-0 held the sale and exited 0.

**Cause.** A mismatch ended only in a round of all its replicas, which excludes a quarantined one. `status` and `backup` each worked around that by assuming that the quarantined replica explained it.

**Fix.** Only a comparison ends a mismatch, and both workarounds are deleted. A round of the remaining replicas ends one without a majority, or replaces it with one that names only them.
Until then `status` advises no rebuild of the quarantined replica.

**Cost.** That advice, and a backup that exits 0, wait about 30 s for each such mismatch, of which there are at most 16.

**Tests.** `TestRemainingReplicasSettleAMismatchWithAQuarantinedOne`, `admin.TestQuarantineHidesNoMismatchWithoutAMajority`, `backup.TestBackupFailsIfReplicasDifferWithoutAMajority`.
`backup.TestBackupIgnoresADifferenceWithAQuarantinedReplica` had asserted the assumption, and now has only a mismatch with a majority.
