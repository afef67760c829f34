# A replica that had copied a wrong row from the source verified it

**Found by** a model-run review of the known limits. Mock replicas reproduced it.

**Symptom.** A backup or an export exited with 0 and a wrong value if the scrubber had not reached that row.

**Cause.** Any two equal digests made a shard final, although each replica reports whether it holds an unverified copy.

**Fix.** Unless two replicas without such a copy agree on a shard, all that answer are asked for its digest, and a difference makes it disputed.
Two cases remain, in which no replica has a different digest to compare: a cluster with one region, and a group whose other replicas are all down or lack the cut.
Failing every such backup was rejected, since it would leave a group without any during the outage that caused the copy. Nor does it detect an error that two replicas made independently.

**Cost.** While a source or a verifier has an unverified copy, further replicas read the group after the copy, at the same rate limit.

**Test.** `backup.TestReplicaWithAnUnverifiedCopyConfirmsNoShard`. `TestCopyOfTheSourceVerifiesNoShardWhileTheThirdReplicaIsDown` is expected to fail.
