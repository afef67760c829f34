# Puts were admitted while the only majority included a full replica

**Found by** a model-run reading of the code. The simulator reproduced the admission.

**Symptom.** With one of three replicas down and another `disk-full`, puts continued. They would take the last space of a replica that every decision needs, and then stop reads and deletions too.

**Cause.** Puts were refused only if a majority was low on space. A replica that was down counted as one with space.

**Fix.** A replica counts like a full one once no node that can be asked has reached it for 3 s. A pause, a blocked link or the isolation of the full replica thus causes no refusal.
The first version did cause one when the links of an isolated replica returned at different times, so a replica now counts no peer as down for 3 s after its own isolation.

**Cost.** In that state puts are refused from 4% of free space on, and so are refused during a restart of a healthy replica that takes over 3 s.

**Tests.** `simulation.TestPutsAreRefusedWhileOneReplicaIsDownAndAnotherIsFull`. `TestFullReplicaAndABlockedLinkCauseNoRefusal` and `TestIsolationOfAFullReplicaCausesNoRefusal` bound it.
