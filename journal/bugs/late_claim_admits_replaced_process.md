# A process that started while its replacement waited for admission still counted

**Found by** an independent, model-run test of [the age of an owner](invalid_wall_clock_admits_replaced_process.md). It lost a commit in 6 of 6 runs with one wall clock 2 s ahead,
and in 3 of 3 with one an hour behind after a power loss. The commit before that fix passed both.

**Cause.** The age counted from when a peer first heard the replacement, which can be long before its claim. Only the comparison of readings covered a start between the two, and that fix had widened its margin.

**Fix.** The age counts from when a peer first hears the claim.

**Cost.** A delay of the claim itself now lowers the age, which can [exclude the next process](clock_error_excludes_process.md).

**Test.** `ordering.TestNoCombinationOfClockOffsetsHidesALaterClaim`, with a negative gap between the starts.
