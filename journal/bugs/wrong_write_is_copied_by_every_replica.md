# A wrong write that only its replica executes is copied unnoticed (open)

**Found by.** The simulator seeds of [a crash before the comparison](crash_before_comparison_outvotes_correct_replica.md).

**Cause.** A replica that catches up takes the effects of a slot from one peer's record. If every other replica is down or stalled at the first use of a wrong value, or loses that
write in a crash before its digest has left, all take it from the wrong replica. The write has replaced the value, so all stores are then equal.

**Why no comparison can find it.** Take a second run in which all replicas hold the wrong value from the start. No other replica evaluates the attempt in either run, so all messages and records
are the same, and after the copy all stores are too. The second run has no fault to report. Only an evaluation of the attempt on a second store, before that applies the record, tells them apart.

**Options.**

| Option | Why not |
| --- | --- |
| Records carry a hash of the values read, which a replica checks before it applies one | Catching up would load every key, at the speed of execution instead of that of sequential writes. It must outrun the live load. |
| Take records only if two peers have the same | With one current replica, the others would never return. |
| Execute again instead of copying | The vote log and the other groups' reports may be gone, and a replica that was down never had the batch. |

**Test.** `simulation.TestWrongWriteThatEveryReplicaCopiesIsReported`, an expected failure.
