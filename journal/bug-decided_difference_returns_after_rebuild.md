# A repaired difference returns with a replica that was down (open)

**Found by** an independent, model-run test of [an earlier fix](bug-decided_difference_fails_backups.md), in 2 of 2 runs with one altered value. A replica crashed during a difference
without a majority. The wrong replica was then quarantined and rebuilt. The first returned behind all records, refused its snapshot, and made backups fail.

**Cause.** The group deletes a verdict once the blamed replica agrees again, so the returning one never learns it. It cannot be compared until it has caught up.

**Option, not built.** Keep a verdict, without reporting it, until every replica of the earlier mismatch has seen it. Until then `status` advises deleting that replica's `SCRUB` file.

**Test.** `server.TestReplicaThatMissedAVerdictAndTheRebuildDoesNotStayDisputed` is expected to fail.
