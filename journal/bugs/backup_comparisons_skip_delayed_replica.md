# A backup fails while its comparisons delay the only replica with a cut

**Found by** an independent, model-run test of backup, in 2 of 2 runs. The sources' region was down, one replica had restarted, and the link had 1 Mbit/s and a long queue. The command exited 1.

**Cause.** Only other groups' copies extend the minute in which a part must be confirmed. Their comparisons delay the probes too.

**Fix.** A comparison [transfers only digests](../backup-verification.md), and a group gives up only once all others have ended or stalled.

**Test.** `backup.TestReplicaThatAnotherGroupDelaysStillVerifiesAPart`.
