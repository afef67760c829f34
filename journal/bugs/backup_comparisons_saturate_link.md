# A backup failed because its own comparisons delayed its probes

**Found by** an independent, model-run test of [a related fix](backup_recopies_on_saturated_link.md), in 2 of 2 runs, with seven groups behind a link of 1 Mbit/s and a lost source region.

**Cause.** A group whose replicas answered no probe for a minute failed, unless another group was being copied. Comparisons fill the link too.

**Fix.** They extend that minute as well.

**Test.** `backup.TestProbesThatFailDuringAnotherComparisonDoNotFailTheBackup`.
