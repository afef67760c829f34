# Restarts beside slow servers amplify the traffic (open)

**Found by** the rolling restart of `mission_faults` [on 30 servers](../thirty-servers.md#third-set-of-machines). Five were absent and about seven slow. The others received two to three times the usual bytes, and refused trades for 3 s.

**Cause.** Each absent or slow replica gets two substitutes, and results come from more regions. This redundant traffic has no common budget, and one thread of each server carries all of it.

Bytes per trade between regions in the simulator, at 3,000 trades/s, in one run each. The calm figure is 4,737. The last column includes the catch-up.

| slow servers | before the restart | five are stopping | five are down | they return |
| --- | --- | --- | --- | --- |
| none | 4,675 | 5,318 | 5,046 | 6,950 |
| seven, which lose half of their CPU time | 5,278 | 6,333 | 6,392 | 7,871 |

**Test.** `simulation.TestRestartsBesideSlowServersAddFewBytesBetweenRegions` is expected to fail, with 1.50 to 1.55 times the calm bytes in three seeds and a limit of 1.15.
It shows the amplification, but not the refusals: the simulator gives each role a core, and has no limit on bandwidth.
