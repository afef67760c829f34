# Large conditions across many groups failed on links of 400 Mbit/s

**Found by** an independent, model-run test of the core on links of limited rate.

**Symptom.** With 2 MB of value conditions and keys in six groups, 2 of 10 calls failed.

**Cause.** Every participant's program holds the compared values, and six attempts multiplied that, as for [a large
write](large_write_never_commits.md).

**Fix.** The same; it goes by the size of all programs, not of the request. All 5 calls then committed within 1.2 s (one run). A
[later fix](large_conditions_time_out.md) took the values out of the programs.

**Test.** `TestLargeWriteIsStampedAgainWithTimeForItsTransfer`.
