# A replica that had copied a wrong row from the source verified it

**Found by** a model-run review of the known limits. Mock replicas reproduced it.

**Symptom.** A backup or an export exited with 0 and a wrong value if the scrubber had not reached that row.

**Cause.** Any two equal digests made a shard final, although each replica reports whether it holds an unverified copy.

**Fix.** Unless two replicas without such a copy agree on a shard, every replica that no majority has contradicted must have its digest. Otherwise the shard is disputed.
The first version asked only the replicas that answered, so that a group would keep getting backups during the outage that caused the copy. It still wrote the wrong value with exit code 0 while the third replica was down.
A disputed backup is complete, and `restore --allow-unverified` loads it, so failing the command takes no backup from the operator.

**Cost.** While a source or a verifier has an unverified copy, further replicas read the group after the copy, at the same rate limit. If one of those is absent, every backup and export fails. So does a resumed backup
whose earlier run had finished that group, because the manifest keeps only two digests. An archiver would then take a base every 10 minutes, so it now takes one per `--base-interval` until the replica is ready.

No comparison detects an error in a cluster of one region, or one that two replicas have made independently.

**Tests.** `backup.TestReplicaWithAnUnverifiedCopyConfirmsNoShard`, `backup.TestCopyOfTheSourceVerifiesNoShardWhileTheThirdReplicaIsAbsent`, `backup.TestCopyNeedsNoAbsentReplicaThatIsContradictedOrRedundant`,
`archive.TestArchiverRepeatsADisputedBaseOnlyOnceItsGroupIsComplete`.
