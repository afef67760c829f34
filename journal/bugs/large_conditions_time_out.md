# With many groups, a write with large conditions got no response

**Found by** a model-run test at the stated limits.

**Symptom.** A write that compared 3 MiB and added to a counter in each of 16 groups applied, but the default clients gave up after five attempts of 2 s.

**Cause.** Every participant's program held all compared values. The attempt of 48 MiB was late, and the next one was stamped 3 s ahead for its transfer. The same held for the value of a put if the request
read that key anywhere, as a compare-and-swap does, and for the keys that a request names in the range of a `deletePrefix`. Listing those keys also compared each with each prefix, once per participant and after the slot was chosen.

**Fix.** The programs of a request of 4 KiB or more hold only what their group uses:

- A put's value goes to the groups that store it or return it. A named key goes to its owner, the mirrors and the home group, and the plan lists those once. Neither needs a new version.
- From version 6, a compared value is its length and SHA-256. Of a put's value that a later get or add uses, the other groups get the length and the integer.

The write now takes 0.2 to 0.3 s. With 22 groups, comparisons, a compare-and-swap, and puts with gets or adds of 3 MiB took 0.3 to 1.4 s on a busy machine (one run each).

**Cost.** A program flag in version 6. Each participant hashes the compared values, which the reports still carry to every group of the region. Validation still compares each prefix with each key, outside the roles:
up to 0.12 s for 1,000 keys of 4 KB.

**Tests.** `TestProgramsOfManyGroupsHoldEachValueAtMostTwice`, `TestComparedValuesAreSentOnlyInReports` and `TestAbbreviatedProgramsHaveTheOutcomeOfWholeOnes`. The random tests of execution use such programs in some slots.
