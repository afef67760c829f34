# Two backups that started together chose the same slot

**Found by** an independent, model-run test of backup, as a suspicion. In 40 pairs of simultaneous backups, 8 commands then exited 1 with `no replica of group N holds its state`.

**Cause.** A replica gives a slot to the first command that asks. The other failed if it got no replica of some group. Otherwise both continued with some replicas each,
and the first to finish a group would release the slot on all of them; that second outcome did not occur in those runs.

**Fix.** A replica reports the conflict with its own status code. A command that receives it from any replica releases its own cuts, and chooses a new slot after a random delay
of up to 1 s, for up to a minute. All 80 commands then succeeded. A conflict costs about 3 s.

**Tests.** `backup.TestBackupAvoidsASlotThatOneReplicaHoldsForAnother`, `TestConcurrentBackupsHoldDistinctSlots`.
