# A short isolation or pause of one node aborted a move

**Found by** a model-run test of [the release of sources](move_to_group_0_never_aborts.md), which had introduced it. A node that served writes was isolated or paused for 1.2 s. After its return the move was aborted,
and its copy repeated, although no group had lost its majority. No data was lost.

**Cause.** In the view of such a node every frontier is overdue, so its coordinator counted group 0 as failed. It kept that sample for 100 ms, while the next view already admitted calls. Those lacked their mirror, and their refusal released the source.
The mover had a similar window: it aborted if a single view had the destination overdue and the source not, but frontiers become overdue, and catch up, at different times.

**Fix.** A view is *outdated* if no group's frontier is within half of `GetBlockedLag`. It is *reliable* once it has not been outdated for `GetBlockedLag`. A release, the abort for a blocked destination and the takeover of a lease
need a reliable view, and the group must be blocked in that view.

**Not chosen.** Waiting a further `GetBlockedLag` after each failure would double the time for which the shards are unavailable.

**Cost.** If all groups stall at the moment at which a destination fails, the abort follows up to `GetBlockedLag` after the end of that stall. While every group trails by over half of that, only the mover's timeout aborts a move.

**What failed.** A simulated pause of a region did not show the bug with seven seeds, so the tests set the views directly.

**Tests.** `coordinator.TestMirrorIsOmittedOnlyIfAReliableViewShowsTheFailureOfGroup0`, `placement.TestDestinationIsBlockedOnlyInAReliableView` and `health.TestViewIsUnreliableOnlyInANodeThatWasJustPaused`.
