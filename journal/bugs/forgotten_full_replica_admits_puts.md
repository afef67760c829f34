# Restarts made a group forget that a stopped replica was full

**Found by** an independent, model-run test of the core, in 3 of 3 runs. Three of five disks were full, one of those nodes stopped, and the others restarted in turn. Puts then took the last blocks.

**Cause.** A new process had no report of the stopped peer, and counted it as one with space.

**Fix.** [A replica that is down counts like a full one](full_replica_in_bare_majority.md).

**Test.** `simulation.TestPutsAreRefusedWhileOneReplicaIsDownAndAnotherIsFull`.
