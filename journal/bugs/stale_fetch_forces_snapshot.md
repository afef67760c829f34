# An obsolete request for records made a replica copy a snapshot

**Found by** an independent, model-run test of [the fix that caused it](flapping_link_stalls_catch_up.md), in 3 of 3 runs. The replica was 2 s behind. No release has the bug.

**Cause.** A replica that heard no peer of its group kept its fetches, although it executed past them on relay paths. When the links returned, the peers had deleted those records.

**Fix.** It drops the fetches once execution has passed the first.

**Test.** `catchup.TestFetchThatExecutionHasPassedIsNotRepeated`.
