# A majority that is connected only through another group commits nothing (open)

**Found** in the simulator, during [a fix for full disks](nonvoting_replica_admits_puts.md). It has not been run on real processes. 83e5266 fails the same script.

**Symptom.** With three regions, one replica is down and the link between the other two is blocked. Both reach the nodes of another group, but their own group stops until that link returns.

**Cause, from the code.** Ballots take relay paths, but heartbeats do not, so neither replica has the confirmed clock that closing a slot needs. That is not the only cause: with the check of the clock removed, the group still stopped.

**Why it stays open.** Clock samples, health and reservations all assume a direct link within a group. No fix was built.

**Test.** `simulation.TestMajorityThatIsConnectedOnlyThroughAnotherGroupCommits` is expected to fail.
