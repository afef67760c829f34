# The feed and the archive kept a wrong write of a replica that was then quarantined

**Found by** a model-run test of backups.

**Symptom.** A balance was altered on one replica, and a client added 1. The cluster kept 1000001 and stopped that replica, but `restore --at` gave 9000001 with exit code 0. Consumers got that value too.

**Cause.** The feed read each page from one replica as soon as it was applied, before the digests were compared.

**Fix.** A replica serves only the slots through its **confirmed slot**: a majority, itself included, has had the same [digests of effects](../effect-digests.md). Equal running sums confirm the windows whose
digests were lost or precede a restart. During a dispute that holds only within one origin of the sum, because a new origin hides the difference. No message or format changed.

| Option | Outcome |
| --- | --- |
| The archiver records each source, and withdraws its changes after a quarantine | Rejected: consumers have already acted, and the archiver may be down. |
| The reader compares each page with the other replicas | Rejected by estimate: it triples the reads, and a round trip per page of 340 KiB limits a group to half of its write rate. |

**Cost.** A write waits for the end of its window of 128 ms, the exchange of digests and the next status, each every 100 ms. The feed also waits while no majority executes, as with one replica of three down and another rebuilding, and at a difference
that no majority decides, until the third replica returns or the dispute ends. A removed group's replica serves without confirmation. A wrong write that a majority has [copied](wrong_write_is_copied_by_every_replica.md) still passes.

**Tests.** `divergence.TestOnlyEffectsOfAMajorityAreConfirmed`, `replica.TestOnlyARunningReplicaServesChanges`.
