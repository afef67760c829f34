# A wrong write that only its replica executes was copied unnoticed

**Found by.** The simulator seeds of [a crash before the comparison](crash_before_comparison_outvotes_correct_replica.md).

**Cause.** A replica that catches up takes the effects of a slot from one peer's record. If every other replica is down or stalled at the first use of a wrong value, or loses that
write in a crash before its digest has left, all take it from the wrong replica. The write has replaced the value, so all stores are then equal.

**Why no comparison of effects can find it.** Take a second run in which all replicas hold the wrong value from the start. No other replica evaluates the attempt in either run, so all messages and records
are the same, and after the copy all stores are too. The second run has no fault to report. Only a look at a second store, before that applies the record, tells them apart.

**Options.**

| Option | Why not |
| --- | --- |
| Records carry a hash of the values read, which every replica checks before it applies one | Catching up would load every key, at the speed of execution instead of that of sequential writes. It must outrun the live load. |
| Take records only if two peers have the same | With one current replica, the others would never return. |
| Execute again instead of copying | The vote log and the other groups' reports may be gone, and a replica that was down never had the batch. |

**Fix.** The first option was rejected too early, because one replica's check is enough. From version 6 on, each write of a record has 16 bits of a hash of the version that it replaces, and of the value if the
transaction needed it. A replica loads the keys and compares only while fewer than two peers have applied the slot and 500 ms more. Two such peers have either both executed it and sent their digests, or the second
has made this check. A mismatch is a dispute, which is provisional for 2 s so that a majority of digests can still stop a replica that copied a wrong write. A wrong value that the write only reads stays in its
store, where later digests and the scrubber find it.

Counting only the peers that have the slot durably would need no margin, but would put loads into every short catch-up, which is what relieves a slow replica.

**Result.** Of 1,000 seeds with an altered value amid faults, all report the difference: 722 with a quarantine, and 278 with only a dispute. None stops a correct replica. The test no longer skips a seed.

**Cost.** Two bytes per write in each record, and one hash per write. A replica that catches up beside a single current one does so at the rate of key loads, as does any during its last 500 ms.

**What remains.** The write is reported but still copied: refusing it would stop a group in which either of the two replicas may be the wrong one. Nothing is compared for a replica that copies a snapshot, which
has its own alert, for the keys that a prefix deletion or a move removes, or for a value that its load omitted, as it may above 4 KiB. One difference in 32,768 has an equal hash.

**Tests.** `simulation.TestWrongWriteThatEveryReplicaCopiesIsReported`, `TestNoCorrectReplicaIsStoppedUnderFaults`, `wire.TestOnlyARecordOfVersion6HasPriorHashes`.
