# A pause ended the refusal of puts to a bare majority with a full replica

**Found by** an independent, model-run test of full disks, in 3 of 3 runs. One of three replicas was down and another was `disk-full`.
After three pauses of the full one for 2 s, over 60 large puts had taken its last block, and reads and deletions stopped.

**Cause.** Since [an earlier fix](nonvoting_replica_admits_puts.md), a replica takes itself for isolated after 1.5 s without a majority.
It then counted no peer as down for another 3 s, not even one that had been down long before.

**Fix.** Such a peer counts again as soon as the isolation ends. The same test admitted no put with pauses of 2, 2.5 and 4 s, in one run each.

**Cost.** If that peer has returned meanwhile, puts may be refused until this replica reaches it.

In a later model-run test, 8 pauses of the healthy replica, of 5 s each, admitted one put.

**Tests.** `simulation.TestPutsStayRefusedAfterAPauseOfTheFullReplicaOfABareMajority`. `TestIsolatedFullReplicaCausesNoRefusalAfterADownPeerReturns` bounds it.
