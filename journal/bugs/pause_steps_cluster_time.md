# A pause stepped cluster time to wall clocks that were ahead

**Found by** an independent, model-run test of clocks.

**Symptom.** With two of three wall clocks 100 days ahead, a pause of all nodes for 2.5 s moved cluster time by 100 days, for good. A running
cluster must wait an hour before it follows them. Every request ID from a correct clock was then `EXPIRED`.

**Cause.** After a gap of 2 s in its monotonic clock, a replica without a running peer repeated its start-up, which steps to the wall clocks.
A group other than 0 also counted the pause toward its wait for the reference time, and so fell back to its own wall clocks at once.

**Fix.** A pause leaves the offset of the base clock correct, and a monotonic step makes it too high. So the repeated start-up never raises it
(`baseClock.maxOffset`). The wait for the reference time begins again after a gap.

**Tests.** `clock.TestPausesDoNotStepToWallClocksThatAreAhead`, `TestRestartOfAMinorityDuringAPauseDoesNotStepToWallClocks` and
`TestPauseOfAStartingGroupDoesNotEndItsWaitForTheReferenceTime`. Without the fix, each ends an hour ahead.
