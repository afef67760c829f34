# A start of all nodes follows one wall clock that is behind

**Open.** **Found by** the last run of the [promise audit](../promise-audit.md), in one of nine scenarios. All nodes lost power while a minority of wall clocks was wrong, one of them 2.6 s behind.
For about 1.2 s after commits resumed, 98 responses had a commit time up to 2.6 s before their calls, about half of them writes, and five snapshot reads reported a staleness that much too low. The serial order, the feed and
the data were right. A condition "before T" can hold in that time although T has passed.

**Cause.** A starting group takes the time that a majority of all its wall clocks is known to have reached. While it hears only a bare majority, that is the lowest clock. It steps forward once a majority of correct
clocks is heard, and never starts before its last decided slot, so the error is at most the downtime. The test reproduces this mechanism; for the audit's run it is inferred from the equal errors.

**Why it stays.** Three clocks of five, of which two may be wrong, cannot give the time. [The other choices](../cluster-time.md) start ahead, which cannot be undone, or do not start with two regions down.
That choice preceded the conditions on time. A fix could refuse only those conditions while the bounds of the median are far apart; it was not built.

**Test.** `clock.TestStartOfABareMajorityIgnoresOneWallClockThatIsBehind`, expected to fail.
