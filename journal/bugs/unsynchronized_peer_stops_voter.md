# A peer without cluster time stopped a member of a bare majority

**Found by** the [availability seeds](../availability-seeds.md). Three of five replicas were connected through one of them. A fourth restarted with a link to one end only, and the group stopped.

**Cause.** That peer never got cluster time, so its frames carried none. The replica at that end kept the last time of the previous process, and counted it in the majority that confirms its own clock. It thus closed no further slot.

**Fix.** A peer's time counts for 300 ms after its arrival.

**Test.** `simulation.TestPeerWithoutClusterTimeStopsNoMemberOfABareMajority`.
