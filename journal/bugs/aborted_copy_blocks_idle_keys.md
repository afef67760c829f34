# The failure of a destination blocked idle keys of a healthy source

**Found by** a model-run test of topology changes. Two of the three nodes of a new group crashed during the copy of 600,000 idle accounts. After the abort, 12,000 to 20,000 of them refused all requests for the rest of the outage.

**Cause.** The source was the home group of a transfer, and stored its result. That needed the destination's report, so each transfer in flight held its 256 partitions.

| Option | Against |
| --- | --- |
| Fewer transfers in flight | It only lowers the count, and the rate. |
| The source leaves the queues once it has reported | A restart would build the report again from later rows. The result still holds one partition. |
| **The destination is the home group** | A change of the program |

**Fix.** With `Transfer.IsOneWay` the source has no effect under any verdict, so it resolves the attempt with its own report. Its record keeps that for the destination, as for any group that is behind.
Attempts behind a copy could already complete before it ([the argument](moving_hot_chain.md)). The destination still applies it in queue order, and its result tells the mover so.

**Mixed releases.** A mover sets the option only if the cluster state has version 6. Until `upgrade finalize` the bug remains.

**Cost.** The region's sums of sent and used reports no longer cover these copies. The digests of their effects still do.

**What failed.** The batch's validation refused the first programs, whose home group lacked the first key. Seeds then showed that a deferred source stored its stand-in for the destination's report as a real one.

**Tests.** `simulation.TestFailureOfADestinationDuringTheCopyBlocksNoIdleKey`. `execution.TestMovesMatchSerialModel` mixes both kinds of copies, and two thirds of the seeds with moves run at version 6.
