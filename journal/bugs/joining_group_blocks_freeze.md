# `freeze` and `unfreeze` fail while a joining group is down (open)

**Found by** a model-run reading of the code. A mock coordinator reproduced it.

**Symptom.** After `topology apply` has added a group whose nodes do not run, both commands fail and change nothing, although that group owns no shard. Starting the nodes or `topology cancel` ends that.

**Cause.** They read and write the gate of every group that is not removed.

**Why it stays.** Skipping a joining group is unsafe. The driver copies the gate of group 0 to it, and activates it in a later transaction. A freeze between the two would succeed, and leave a group that accepts writes.
The activation cannot require the version of that gate, because a request that names a gate may name no other key. A second copy, between the activation and the first move, would close the race,
but needs a new step in the cluster state that the drivers of both releases obey.

**Test.** `cluster.TestFreezeNeedsNoJoiningGroup`, expected to fail.
