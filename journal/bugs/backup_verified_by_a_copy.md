# A replica that had copied a wrong row from the source verified it

**Found by** a model-run review of the known limits. Mock replicas reproduced it.

**Symptom.** A backup or an export exited with 0 and a wrong value if the scrubber had not reached that row.

**Cause.** Any two equal digests made a shard final, although each replica reports whether it holds an unverified copy.

**Fix.** Unless two replicas without such a copy agree on a shard, none may differ, and every other one without such a copy must have its digest, unless a majority has contradicted it. Otherwise the shard is disputed.
The first version asked only the replicas that answered, so that a group would keep getting backups during the outage that caused the copy. It still wrote the wrong value with exit code 0 while the third replica was down.
The second required the digests of copies too. After an upgrade from formats 1 to 3 every store counts as one, so a model-run test of upgrades failed the backup of a healthy cluster by a restart of its source, or by resuming it.
A disputed backup is complete, and `restore --allow-unverified` loads it, so failing the command takes no backup from the operator.

**Cost.** While a source or a verifier has an unverified copy, further replicas read the group after the copy, at the same rate limit. While a replica is down and fewer than two of the others are verified, as also in the first pass after such an upgrade, every backup and export fails.
So does one that needs the digest of a verified replica that has released the cut: after its restart, or when it resumes and a finished group's source was a copy, because the manifest keeps only two digests. An archiver would then take a base every 10 minutes, so it now takes one per `--base-interval` until the replica is ready.

No comparison detects an error in a cluster of one region, or one that two replicas have made independently. A store of an earlier release is of unknown origin, so its absent digest is excused although it may be independent.

**Tests.** `backup.TestReplicaWithAnUnverifiedCopyConfirmsNoShard`, `backup.TestCopyOfTheSourceVerifiesNoShardWhileTheThirdReplicaIsAbsent`, `backup.TestCopyNeedsNoAbsentReplicaThatIsContradictedOrRedundant`,
`backup.TestCopyNeedsNoDigestOfAnotherCopy`, `backup.TestResumedBackupKeepsTheIndependentVerifierOfAFinishedGroup`, `archive.TestArchiverRepeatsADisputedBaseOnlyOnceItsGroupIsComplete`.
