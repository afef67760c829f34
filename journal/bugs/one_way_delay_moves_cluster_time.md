# One-way delay moved cluster time, and the errors added up (partly open)

**Found by** an independent, model-run test of clocks (the first path), and by tests of its leads (the other two).

**Symptom.** Each episode of 1.6 s of one-way delay left cluster time 0.77 s further ahead, while every clock was correct. After 16, new request
IDs were `EXPIRED` with a window of 10 s.

**Cause.** An offset estimate assumes equal delays, and so is wrong by up to half of the round trip. Three paths returned that error to the base
clocks of group 0, from which the next estimate began.

| path | fix | test in `clock`, and its error without the fix |
| --- | --- | --- |
| A group that overestimated the time decided slots ahead of it, and the base clocks stepped to those. | Decided slots raise a base clock only if they lead it by over 3 s. Time crosses at most three links, each with an error under 1 s. | `TestOneWayDelayBetweenGroupsDoesNotAccumulate`: 2.8 s |
| A base clock stepped to peers that seemed 250 ms away. | It steps only if the distance also exceeds the longest round trip. | `TestOneWayDelayWithinTheReferenceGroupDoesNotAccumulate`: 0.72 s |
| A replica that restarted or paused copied its peers' base clocks, and was then copied in turn. | The copy moves toward the wall clocks by up to its possible error (`correctPeerOffset`). | `TestRollingRestartsDuringOneWayDelayDoNotAccumulate`: 0.67 s; `TestSteadyOneWayDelayDoesNotAccumulate`: -7.1 s |

The last path was measured with 100 faults in a row, on five replicas with one-way delays of 0.3 to 1.7 s in group 0. The table has the largest
error of eight runs, 10 s after the delay ended. The first two fixes are in both columns.

| fault | before | after |
| --- | --- | --- |
| none, for 77 minutes | 0.18 s | 0.16 s |
| the delay changes its direction | 0.01 s | 0.01 s |
| rolling restarts | 3.6 s | 0.11 s |
| restarts of a majority | -41 s | 0.09 s |
| pauses of one replica | -5.2 s | -0.76 s |

A steady delay alone does not feed back: the base clocks slew to wall clocks, whose measured offsets have a bounded error.

**Cost.** Cluster time can be up to 3 s behind a decided slot. A group whose time is corrected backward, as when such a delay ends, commits
nothing until its time passes its closed slots again.

**Wall clocks that are far away.** While most are over 2 s from cluster time, as after a step ahead, the copy had no reference. It now moves, by up to its possible
error, into the range of the peers' distances between base clock and wall clock, applied to the own wall clock. No link's delay enters those distances.
The table has the error after 100 rolling restarts, one run each. The regular slew toward the wall clocks accounts for about -1.08 s.

| wall clocks of group 0 | no delay, before | after | 0.3 s of one-way delay, before | after |
| --- | --- | --- | --- | --- |
| all an hour behind | -1.08 s | -1.09 s | 3.90 s | -0.56 s |
| three an hour behind | -1.08 s | -1.20 s | 3.90 s | -0.70 s |
| about an hour behind, each 0.4 s from the next | -1.08 s | -1.13 s | 3.90 s | 2.84 s |
| one to five hours behind | -1.08 s | -1.08 s | 3.90 s | 3.90 s |

The cost is that a restart in that state can shift a base clock by the difference between two wall clocks, at most half a round trip. A first version also applied the
rule while replicas were only missing, and moved cluster time by 50 ms in `TestMinorityOfWallClocksNeverMovesClusterTime`.
`TestRollingRestartsDuringOneWayDelayDoNotAccumulateWithWrongWallClocks` fails without the rule. Its expected value now includes the slew.

**What remains.** Wall clocks that also disagree with each other are no reference. `TestRollingRestartsDuringOneWayDelayDoNotAccumulateWithDisagreeingWallClocks` is
expected to fail. No condition on time is [decided by that time](start_follows_late_clock.md). Two options were not built:

- The lower bound of the estimate would set time back by half a round trip at every restart, which `TestRunningClusterIgnoresAStepOfAMajority` forbids.
- Peers could return the distance that the restarted replica itself last had. A wall clock that changes across reboots would then add up its errors, without any delay.
