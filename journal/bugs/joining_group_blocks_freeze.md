# `freeze` and `unfreeze` failed while a joining group was down

**Found by** a model-run reading of the code. A mock coordinator reproduced it.

**Symptom.** After `topology apply` had added a group whose nodes did not run, both commands failed and changed nothing, although that group owned no shard.

**Cause.** They read and wrote the gate of every group that is not removed. Merely skipping a joining group is unsafe: the driver copies the gate of group 0 to it, and activates it in a later
transaction, so a freeze between the two would leave a group that accepts writes. The activation cannot require the version of that gate, because a request that names a gate may name no other key.

**Fix.** From version 6 the commands skip a joining group, and then raise its `skipped_freeze_count` in the cluster state, provided that it still joins. The driver reads that count before the gate of
group 0, and activates the group only if it is unchanged. It writes the new group's gate even without a change, so that the delayed write of another driver fails. A command that loses the race fails, and
says to run it again. Under version 5 nothing changes, because a driver of the fifth release would ignore the count.

A second copy after the activation was the alternative. It needs a further step, and races with a freeze that writes both gates at once.

**Cost.** A join takes one more read of the cluster state, and one write of a gate.

**Tests.** `cluster.TestFreezeNeedsNoJoiningGroup`. `TestActivatedGroupHasTheStateOfTheLastFreezeCommand` races two drivers with up to three commands. It fails without the count (seed 10), without the
unconditional write (397), if the driver keeps its earlier copy (19), and if a command ignores an activation (21).
