# Slow disks refuse a low rate

**Found by** `TestContendedDisksCauseNoRefusalAtALowRate`, after an unrelated change of timing. With 200 ms per disk operation, 143 of 2,098 trades at 500 per second were refused.
The test had passed only by its seed: 13 of 60 seeds failed before that change, and 9 after it.

**Cause.** The slow reads make the group count as congested, and its window shrinks to 32 calls plus the completion rate times the latency that the contract allows. A call takes a second
however few are in flight, so the window of one of ten coordinators was about what the load needed.

**Fix.** The floor is 640 calls over all coordinators, which no replica takes for a backlog, and between 32 and 64 for each. Clusters with 20 coordinators or more are unchanged.

**Result.** 2 of the 60 seeds still fail, and the test's own passes unchanged. The rest was due to [slow fsyncs](slow_syncs_shrink_windows.md).
