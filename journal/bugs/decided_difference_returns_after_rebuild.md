# A repaired difference returned with a replica that was down

**Found by** an independent, model-run test of [an earlier fix](decided_difference_fails_backups.md), in 2 of 2 runs with one altered value. A replica crashed during a difference
without a majority. The wrong replica was then quarantined and rebuilt. The first returned behind all records, refused its snapshot, and made backups fail.

**Cause.** The group deleted a verdict once the blamed replica agreed again, so the returning one never learned it. It cannot be compared until it has caught up.

**Fix.** `SCRUB` retains each ended mismatch without a majority until all replicas have answered a round without it, at most 256. A start and each round pass these on.
Two more rules release a replica whose store cannot be the only correct copy:

- A majority of the stored copies of the differing row contradicts it.
- A compared replica had the same checksum of the span, and has no unverified copy. That one then represents it, and the mismatch ends or is replaced by one among the compared replicas.
  While the difference lasts, this applies only to a replica that needs a snapshot, because any other may still complete a majority.

A replica that alone holds one side of an undecided difference still waits for an operator. The others cannot tell a corrected value from one that derives from the wrong side.

**Cost.** A replica that is rebuilt under the second rule no longer counts toward a majority for that difference.

**Tests.** `scrub.TestReplicaThatMissedAVerdictAndTheRebuildDoesNotStayDisputed`, `TestReplicaWithEqualDataRepresentsAnAbsentOne`, `TestDisputedStoreIsNotRedundant`.
