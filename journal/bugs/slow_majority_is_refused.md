# A group whose majority has slow fsyncs refuses all calls (open)

**Found by** a model-run test of ordering. Two nodes of five had second processes, the disks of the other three blocked for 1.3 s at a time, and nothing committed in 60 s.

**Attempt.** [Repeated generations](two_processes_repeat_generations.md) seemed to be the cause. Without them the group decides its slots, but the test still commits nothing. With the two nodes stopped instead, it commits once in 60 s.

**Cause.** Coordinators refuse the calls for a group whose frontier trails cluster time by more than `View.GetBlockedLag`, which is 0.8 s and four round trips. The frontier of a bare majority trails by three to four fsyncs.
In the simulator, with a limit of 1.3 s and a minority down, fsyncs of 0.3 s left gaps of under 3 s, and those of 0.5 s no commit in 30 s. Second processes in place of the stopped ones gave the same stop.

**Why it is open.** The limit would have to follow the fsync time of the majority. It also decides which replicas are behind and whether a move starts, and limits the calls that wait for a failed group. No such change has been tried.

**Test.** `simulation.TestBareMajorityWithSlowSyncsCommits` is an expected failure.
