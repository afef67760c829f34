# The crash of one node let a wrong cluster time decide conditions

**Found by** an independent, model-run test of clocks.

**Symptom.** Two of six wall clocks, both of group 0, were 10 minutes behind, and every node refused conditions on time. Four seconds after a node of group 1 had crashed, its neighbor committed a bid 5 minutes after its deadline.

**Cause.** Group 0 learns from the other nodes of its region that [its own majority is wrong](start_follows_late_clock.md). It counted only the groups that it heard there, so a missing node was an agreement. A node that was catching up even counted as one that agrees.

**Fix.** A region's verdict is unknown if its missing or inactive nodes could decide it. From version 6, heartbeats carry the verdict to the other regions, and a node without one of its own takes theirs. If none has one, its last verdict holds.

**What failed.** A model-run test of the first fix found two bugs. A group with one wrong clock, one correct and one down still counted as agreeing. And the single wrong clock of a group's last node became a verdict,
which spread and outlasted that node. Each node now also says whether its own group agrees, contradicts or cannot tell. A single clock refuses conditions only in its region, and only while it is heard.

**Not chosen.** Counting a missing node as a contradiction would refuse these conditions in a region whenever one of its two nodes restarts.

**What remains.** A node that has never heard enough other groups since its start trusts its own group. That takes wrong clocks on most of group 0, and half of the groups down in every region; before version 6, in its own region.
Refusing there would stop conditions on time in every restart during such an outage, although all clocks are correct. `clock.TestStartWithoutTheOtherGroupsConfirmsNoWrongClocksOfGroup0` is expected to fail.
The check also counts groups and not clocks, so by the code four of nine clocks confirm a wrong time if they are equally wrong, and are the majorities of two groups.

**Cost.** One byte per heartbeat. A refusal outlasts the correction of the clocks while half of the groups are down.

**Tests.** `clock.TestMissingGroupsDoNotConfirmTheWrongClocksOfGroup0`, the two tests after it, and `simulation.TestMissingNodesOfTheGroupThatContradictsClusterTimeDoNotConfirmIt`.
