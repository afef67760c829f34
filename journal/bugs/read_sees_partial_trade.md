# After a group's outage, a read misses a write below its position

**Fixed.** **Found by** a model-run test of reads with real processes. While the trades that had queued behind a paused group resolved, up to 51 snapshot reads of one recovery returned half of a trade.
The simulator then showed that a **strict read could miss an acknowledged write** in the same way: in 6 of 6 seeds with a slow disk in one region, once `SlowLag` was 500 ms.
With the default of 20 ms that replica counted as slow, and the strict reads of these runs went elsewhere. The stored data was always correct.

**Cause.** A stub replaces several unloaded attempts of a slot, and has the `Ref` of the first. A read that had to wait for any of them was filed under that `Ref`, and was expected to expire.
Once the tasks were created again, a second read could mark the first task, whose resolution then released both reads.

**Fix.** A read waits for the attempt that owns the link in its partition's queue, and a task that is created again keeps its readers. Such reads used to expire, and now get their answer.

**Why the simulator missed it.** Its reads choose their keys at random, and few of them met a stub of several attempts between its load and its resolution. The serial model of execution had no local reads at all.

**Tests.** Each failed before the fix: `execution.TestLocalReadsMatchSerialModel`, which aims reads at deferred attempts and compares every slot of their intervals with the model,
`simulation.TestSnapshotReadsOfUnloadedTradesSeeBothGroups` and `simulation.TestStrictReadsOfUnloadedTradesSeeAcknowledgedWrites`.
