# A prepared cut kept a disputed value, and its backup exited 0

**Found by.** An independent, model-run test of the operator's tools.

**Symptom.** `backup --prepare` ran during a difference without a majority. The operator wrote the correct value, which ended the difference. `backup --slot` then copied the wrong value and exited 0.

**Cause.** Only the copying command [recorded differences](backup_disputed_shard.md), but a cut can be a day older than that command.

**Fix.** The record belongs to the cut. A replica collects the disputed shards from its status when it takes a cut and every second while it holds it, and sends them with each part of an export.
That also covers the time between an interruption and its resumption, and between the command's own checks.

**Cost.** One status per second for each held cut. A difference that arose after the cut fails the backup too.

**Tests.** `admin.TestExportListsTheShardsThatWereDisputedSinceTheCut`, `backup.TestBackupFailsIfReplicasDifferWithoutAMajority`.
