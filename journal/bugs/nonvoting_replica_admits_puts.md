# A replica without links to its group counted as one that can vote

**Found by** an independent, model-run test of full disks, in 3 of 3 runs. One of three replicas was `disk-full`, and the links from another to both peers were blocked.
About 60 large puts took the last block of the full one, and reads and deletions then stopped too.

**Cause.** A peer [counted as down](full_replica_in_bare_majority.md) only without any relay path. A path through another group carries ballots, but no heartbeats.
In the simulator, two replicas with only such a path between them commit nothing.

**Fix.** Only a path within the group keeps a peer from counting as down. A replica takes itself for isolated after half that time, because a full one whose links fail one after
the other would otherwise pass a refusal to its region. In one run of the same test, all 548 puts were refused, and a read and a deletion committed.

**Cost.** A peer offers only its shortest path. If five replicas are linked in a line, its ends may count each other as down, and two full disks then cause refusals.
That was not tested. A replica that is heard but does not vote was [fixed later](active_replica_without_ballots.md).

**Tests.** `simulation.TestPutsAreRefusedWhileOneReplicaIsFullAndAnotherHasNoLinkToItsGroup`. `TestBlockedLinksOfAFullReplicaCauseNoRefusal` and
`TestFullReplicaAndABlockedLinkCauseNoRefusalBesideAnotherGroup` bound it.
