# A wrong replica keeps serving if no independent majority contradicts it (open)

**Found by** the simulator's seeds with an altered value amid faults. In [278 of 1,000](wrong_write_is_copied_by_every_replica.md), the difference is only reported.

**Symptom.** `status` and an alert report the difference, and each region answers from its own copy until an operator writes the correct value.

**Cause.** The other replicas were down at the first wrong write, or lost its digest in a crash, and one has copied it. With three regions, the evidence is then one replica against one.

**Test.** `simulation.TestWrongReplicaStopsAfterAPeerHasCopiedItsWrite`, expected to fail.

**Why no fix is possible.** Exchange the roles: the other replica's value was altered, and the copy came from the correct one. Every digest and record can be the same in both runs, so no rule stops only the wrong replica.
Counting the copy was the first rule, and [stopped correct replicas](crash_before_comparison_outvotes_correct_replica.md). Stopping both sides would end the whole group for one row, and the repair needs its quorum.
Refusing only the affected keys needs their names, which a digest does not give. A hash of the replaced value in each record now reports more of these cases, but decides none. [Backups](backup_verified_by_a_copy.md) and [the feed](feed_delivers_undecided_write.md) refuse what the replicas dispute.
