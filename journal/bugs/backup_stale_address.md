# A backup copied another group's rows

**Found by** an independent, model-run test of backup and restore.

**Symptom.** With one node's client address leading to a node of another group, backup, verification and restore exited 0, and 96 of 200
keys were absent.

**Cause.** No admin call named the node that it was meant for, and nothing checked a row's group.

**Fix.** Every call to a member carries its cluster ID, name and group as gRPC metadata, and one interceptor refuses a mismatch. That covers
`drain`, `checksum` and `restore` too, and unlike a probe before the call it has no race with a reconnection. The backup and its
verification also check each row's group, which exposes such a backup of an earlier release. Verification therefore decodes every part, at
an unmeasured cost in CPU. Format 1 does not record the shard count, so its groups cannot be checked.

**Test.** `backup.TestNodeRefusesAdminCallsForAnotherRecipient`, `TestBackupRefusesRowsOfAnotherGroup`,
`TestVerificationChecksRowCountsAndGroups`.
