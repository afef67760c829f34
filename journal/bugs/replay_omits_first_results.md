# A substitute omitted the first results of a pause

**Symptom.** With a participant paused in each of the two regions that were asked for results, a few trades took 1.86 to 2.01 round trips instead of 1.7.
`TestSubstituteSendsTheResultsThatBothAskedRegionsLack` showed that on 9 of 14 seeds, but not on its own, until an unrelated change altered its course.

**Cause.** A substitute replays results once per region, for the slots that the first subscriber has not executed. A subscriber that had no attempt with the paused replica was already beyond the slots whose results were missing.

**Fix.** The replay begins 60 ms earlier, which covers the detection of the pause. The slowest trade of those 14 seeds then took 1.64 to 1.78.
