# One-way delay moved cluster time, and the errors added up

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

**What remains.** While most wall clocks are over 2 s from cluster time, a copy has no reference. With walls an hour behind, the 100 rolling restarts
under 0.3 s of one-way delay still added 3.6 s. Taking the lower bound of the estimate would end that, but would set time back by half a round trip
at every restart, which `TestRunningClusterIgnoresAStepOfAMajority` forbids. It was not built.
`TestRollingRestartsDuringOneWayDelayDoNotAccumulateWithWrongWallClocks` is expected to fail.
