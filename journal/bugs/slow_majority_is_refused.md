# A group whose majority has slow fsyncs refused all calls

**Found by** a model-run test of ordering. Two nodes of five had second processes, the disks of the other three blocked for 1.3 s at a time, and nothing committed in 60 s.

**Attempt.** [Repeated generations](two_processes_repeat_generations.md) seemed to be the cause. Without them the group decides its slots, but the test still commits nothing. With the two nodes stopped instead, it commits once in 60 s.

**Cause.** Coordinators refused the calls for a group whose frontier trails cluster time by more than `View.GetBlockedLag`, which is 0.8 s and four round trips. The frontier of a bare majority trails by three to four fsyncs.
In the simulator, with a limit of 1.3 s and a minority down, fsyncs of 0.3 s left gaps of under 3 s, and those of 0.5 s no commit in 30 s. Second processes in place of the stopped ones gave the same stop.

**Fix.** A group whose decisions have been late for 300 ms, and keep coming, is one of `View.SlowGroups`. A call for it is admitted if its timeout covers the group's lag, and is otherwise `UNAVAILABLE`, because it would end
with an unknown outcome. `GetBlockedLag` is unchanged, since it also decides which replicas are behind and whether a move starts.

**Cost.** An admitted call holds its partitions in healthy groups for that lag. If a slow group fails, it admits calls for one more lag, at most 5 s. A group counts as slow only after two late decisions, so the onset still refuses calls.
A call takes three or four fsyncs, so from about 0.5 s each, a client needs a longer timeout than the Go client's default of 2 s.

**Tests.** `simulation.TestBareMajorityWithSlowSyncsCommits` and `TestTradesOfTwoGroupsCommitWhileOneHasABareMajorityWithSlowSyncs`. The first had expected a result within 2 s from three fsyncs of 1.5 s, which is impossible.
It now requires a result of every call with a timeout of 10 s, and a refusal of every call with 2 s.

**What stays open.** The admission compares the timeout with the group's lag, which is the latency of its slowest calls. With fsyncs of 0.5 s, calls take 1.7 to 2.2 s, and all with a timeout of 2 s are refused, also
the half that would commit. `TestCallsWithTheDefaultTimeoutCommitBesideASlowMajority` is expected to fail for that. Admitting them would leave the other half with an unknown outcome.
