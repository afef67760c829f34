# A pause of a node closed the connections of healthy readers

**Found by** an independent, model-run test of [the eviction of stalled readers](paused_readers_fill_pool.md). No release had it.
Five pauses of 600 ms closed 6 and 7 connections of eight clients that read all their replies.

**Cause.** The age of a reply and the idle time of its socket both included the pause, and a check ran directly after it.

**Fix.** A connection must have been stalled since the fifth check before the current one. Checks are at least 100 ms apart, so a pause counts as one interval.

**Cost.** On an overloaded host, an eviction is as late as those checks.

**Tests.** `api.TestPauseOfTheNodeCountsAgainstNoReader`. `api.TestReadersAreEvictedAfter500To600Milliseconds` pins the bound in simulated time.
