# A backup hung while it chose its slot

**Found by** an independent, model-run test of backup and restore.

**Symptom.** With a replica paused just before `GetReadSlot`, the command was still silent after 135 s.

**Cause.** That call had no deadline, and only one replica of each group was asked.

**Fix.** An attempt has 10 s, and the next one probes again and asks other replicas. Every unary admin call without a deadline gets one of a
minute. The leases are also renewed while the command waits for a replica to hold the cut.

**Test.** `backup.TestBackupChoosesItsSlotWithoutAnUnresponsiveReplica`.
