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

The first version counted any equal digest. On real processes, a third replica that had been down returned, copied the wrong record, and so confirmed it. The second version counted a copy only in a window without a difference, and a model-run test
passed it in three more ways: with another region's wrong report, with an unverified snapshot, and with a copy whose check of the prior state had failed. Now only a contradiction, with its rules for witnesses, outvotes a replica that
differs. A majority that is not independent waits 2 s for the remaining digests, and a failed check of a prior state changes the copy's digest. Requiring independence always would stop the feed while two regions each lack any node.

**Cost.** In four rounds of `BenchmarkWatch` on a loaded host, the lag was 259 to 325 ms at the median and 398 to 485 ms at p99, against 66 to 74 and 110 to 177 ms in the [earlier runs](../change-feed.md#measurements).
Those runs precede the wait for independent digests, which adds 2 s while a replica is down and most regions lack a node.
The feed waits while no majority executes, as with one replica of three down and another rebuilding. At a difference that no majority decides, it waits until the dispute ends, which takes a background pass:
at least 4 minutes with 4,000 shards, and at 3 days per TB longer than the retention.

**What remains.** After such a pass, the feed delivers the disputed write of either side, and then the operator's correction. A wrong write that every replica has [copied](wrong_write_is_copied_by_every_replica.md) unnoticed passes, as does one that a dependent majority shares while the correct replica is down.
A removed group's replica serves without confirmation.

**Tests.** `divergence.TestOnlyEffectsOfAMajorityAreConfirmed`, `divergence.TestOnlyIndependentDigestsConfirmEffectsBeforeOrAgainstAnotherReplica`, `replica.TestOnlyARunningReplicaServesChanges`.
Every seed of the simulator requires that all replicas confirm their slots after the faults.
