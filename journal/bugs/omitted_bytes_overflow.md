# A transaction that needed 2 GiB of values saw them all as empty

**Found by** an independent, model-run test of the limits.

**Symptom.** A request with 1,024 conditions and 1,024 moves on values of 1 MiB committed and destroyed the moved values, instead of failing
with `READ_TOO_LARGE`.

**Cause.** The size of the values that the store had omitted, exactly 2^31, was kept in an `int32`. The guard in `BuildReport` tested only
for a positive size.

**Fix.** The field is an `int`, and the guard tests for any size but 0. The other narrowing conversions in `txn`, `protocol`, `format`, the
API and the client were read: each is bounded by a limit of one value, request or frame.

**Test.** `TestRequestThatNeedsTheMaximumOfOmittedValuesIsTooLarge`.
