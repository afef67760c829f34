# A full replica behind a blocked link made its group refuse puts

**Found by** an independent, model-run test of full disks, in 3 of 3 runs. Two of three replicas were full, the link between them was blocked, and one then got space. Puts stayed refused.
The simulator also showed the opposite: puts were admitted if three of five disks filled and no replica heard all three.

The same test found that after a rolling restart no process knew of a full replica that was down, so puts filled the others.
[Counting the replicas that are down](full_replica_in_bare_majority.md) had already fixed that; a new process now also learns the last report.

**Cause.** A replica knew a peer's state only from that peer's own last heartbeat, and one replica's count suffices for a refusal.

**Fix.** Heartbeats carry the latest known report of every replica of the group. A report counts the changes of the state, so the higher one is the later, without a clock.
A replica that hears no group peer ignores the reports of those that it reaches through other groups.

**Rejected on paper.** An age limit alone would admit puts while a replica behind a blocked link is still full.

**Cost.** A heartbeat has one byte per possible region in place of one. If no two replicas of a group hear each other, each counts only its own disk and the peers that are down.

**Tests.** `simulation.TestPutsResumeWhenSpaceIsFreedBehindBlockedLinks` and `TestPutsAreRefusedWhenDisksFillBehindBlockedLinks`.
