# The crash of one node let a wrong cluster time decide conditions

**Found by** an independent, model-run test of clocks.

**Symptom.** Two of six wall clocks, both of group 0, were 10 minutes behind, and every node refused conditions on time. Four seconds after a node of group 1 had crashed, its neighbor committed a bid 5 minutes after its deadline.

**Cause.** Group 0 learns from the other nodes of its region that [its own majority is wrong](start_follows_late_clock.md). It counted only the groups that it heard there, so a missing node was an agreement. A node that was catching up even counted as one that agrees.

**Fix.** A region's verdict is unknown if its missing or inactive nodes could decide it. From version 6, heartbeats carry the verdict to the other regions, and a node without one of its own takes theirs. If none has one, its last verdict holds.

**What failed.** A model-run test of the first fix found two bugs. A group with one wrong clock, one correct and one down still counted as agreeing. And the single wrong clock of a group's last node became a verdict,
which spread and outlasted that node. Each node now also says whether its own group agrees, contradicts or cannot tell. A single clock refuses conditions only in its region, and only while it is heard.

**Not chosen.** Counting a missing node as a contradiction would refuse these conditions in a region whenever one of its two nodes restarts.

**Second fix.** Three cases remained, and the clock model showed each confirming a time that most clocks contradicted.

| Case | Rule |
| --- | --- |
| A node had not heard the other groups since its start | Without a verdict, half of all wall clocks must be known to agree |
| The majorities of most groups were wrong, but only 6 of 15 clocks | An agreement counts clocks: those of the own group, and a majority for each other one that agrees. With fewer than half, one contradicting group decides |
| Before version 6, an agreement outlasted the local nodes while cluster time followed wrong clocks | It ends when cluster time has moved by 125 ms, or a node that sends no verdict reports a distant clock |

Sending each group's exact count would refuse less, but only from version 6.

**Cost.** One byte per heartbeat. A refusal outlasts the correction of the clocks while half of the groups are down. A node that restarts while it can count under half of the clocks refuses conditions on time although all are correct:
with five regions, from 5 of 22 groups down in every region, or before version 6 in its own.

**Tests.** `clock/wall_check_test.go`, from `TestMissingGroupsDoNotConfirmTheWrongClocksOfGroup0` on, and `simulation.TestMissingNodesOfTheGroupThatContradictsClusterTimeDoNotConfirmIt`.
