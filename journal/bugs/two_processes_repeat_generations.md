# After a stall, a node with two processes stopped its group

**Found by** a model-run test of ordering, in 4 of 4 runs. A replaced process kept running, and each of the two reached half of the peers. After a pause of 2 s, the group began 13 generations a second and committed nothing.

**Cause.** Each process takes a higher incarnation when it learns of the other's, about once per round trip. While the group decided nothing, each incarnation started a generation before the previous exchange of states had ended.

**Fix.** After it has started a generation, a process starts no other for 1 s, doubling up to 8 s. That only delays a step, so it is safe beside any release.

**Cost.** A process that learns of a higher incarnation just after it has started a generation waits that long for the next.

**Test.** `simulation.TestGroupResumesAfterAStallWhileANodeHasTwoProcesses`.
