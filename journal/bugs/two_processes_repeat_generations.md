# After a stall, a node with two processes stopped its group

**Found by** a model-run test of ordering, in 4 of 4 runs. A replaced process kept running, and each of the two reached half of the peers. After a pause of 2 s, the group began 13 generations a second and committed nothing.

**Cause.** Each process takes a higher incarnation when it learns of the other's, about once per round trip. While the group decided nothing, each incarnation started a generation before the previous exchange of states had ended.

**Fix.** From its second change of incarnation on, a process starts no generation for 1 s after each, doubling up to 8 s. So it starts none while the other process keeps superseding it. That only delays a step, so it is safe beside any release.

**Failed attempt.** The delay first counted from the process's own last generation. Four processes then began one every 2 s, and a later test with fsyncs of 1.3 s saw about 30 in a minute.
That test now sees none, but still no commit, for [another reason](slow_majority_is_refused.md). With fsyncs of 1.0 s, its longest gap fell from 15.0 and 24.9 s to 8.8 s (one run).

**Cost.** Once the other process has stopped, a group that needs the remaining one waits up to 8 s for its generation.

**Tests.** `simulation.TestGroupResumesAfterAStallWhileANodeHasTwoProcesses`, `TestSecondProcessesRepeatNoGenerationsBesideASlowMajority`.

**Not reproduced.** By a model-run reading, a node that the majority needs never starts a generation if its replaced process supersedes it every 2 to 7 s, because each change restarts the delay. Stopping that process ends it.
