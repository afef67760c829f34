# A region that skipped a read made its coordinator discard the real result

**Found by** `simulation.TestTwoSlowDisksAmongBusyOnesCauseNoRefusal`, after an unrelated change of the heartbeats had altered its schedule. A read that
started long after two disks had become slow took 4.71 round trips, against a limit of 3.5. Two of the seeds 1 to 24 showed it.

**Cause.** A region that does not load a read reports it as excluded. A subscription can carry that report into a region that does load it, which then sends the
verdict to the coordinator. The coordinator took it for final, and ignored the result that another region sent for the same attempt.

**Fix.** The coordinator still stamps the read again at once, but keeps the first attempt of a small read open until the second is excluded too. The slowest calls of those two seeds
now take 2.97 and 3.36 round trips instead of 4.71 and 4.61.

**Cost.** The retained attempt is pulled until the call ends, and the second attempt uses the budget of re-stamps. Without budget, the first attempt ends as before.

**Later.** Every region now [loads a small read](../reads-without-the-log.md), so no attempt is retained any longer. The simulation above remains.
