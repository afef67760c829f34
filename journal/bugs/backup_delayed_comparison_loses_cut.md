# A rolling restart failed a backup long after a group's rows were copied

**Found by** an independent, model-run test of [the fix that caused it](backup_recopies_on_saturated_link.md), in 2 of 2 runs.

**Cause.** The comparison for a failed source waited until all other groups were copied, even if that source refused connections. The replicas had lost the cut by then.

**Fix.** Only a probe that times out postpones it. That includes a source whose host is down.

A test of that fix found three more failing backups, each in 2 of 2 runs. In two, the minute for a source's return or a comparison had begun while other groups were still copied; it now begins after them.
In the third, another node answered at the source's address; the probe now names its recipient.

**Tests.** `backup.TestRefusedProbeStartsAComparisonDuringAnotherExport`, `TestBackupWaitsForASourceWhileAnotherGroupIsCopied`. The reused address was checked only on real processes.
