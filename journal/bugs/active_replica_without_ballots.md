# A replica that cast no ballot kept a needed one inactive

**Found by** a model-run test of ordering, in 3 of 3 runs. One of three replicas copied a snapshot, and the disk of another stalled. Nothing committed, also after the copy, although a crash in place of the stall cost 1.3 s.

**Cause.** The stalled replica still announced the stage `Active`, and the life cycle counted stages. The copying replica thus stayed inactive, logged no records and never reached its fence. The installation then discarded that fence.
A node with two processes, which never votes, counted in the same way.

**Fix.** Ordering tells the network role which active replicas have cast no timely ballot for 1.5 s. Those count neither for the majority that makes a peer needless, nor for the one that deactivates a replica.

They also count as down for disk space, after 3 s more. Beside a full replica, puts used to be admitted until they took its last block.

**What failed.** Posting the last slot of each voter ten times a second worked too. It costs a step of the network role in a healthy group, and moved three latency scripts over their limits. Only changes are posted now.

**Cost.** After a stall, commits resume about 1.5 s later than after a crash. Peers of the fifth release still count stages, so the fix needs the new release on the working replicas. No safety decision reads the stage.

**Tests.** `simulation.TestCopyingReplicasReplaceOneWithAStalledDisk`, `TestPutsAreRefusedWhileOneReplicaIsFullAndAnotherHasAStalledDisk`.
