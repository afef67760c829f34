# One group's outage stopped the large reads of another

**Found by** an independent, model-run test of group outages.

**Symptom.** After 30 moves of 1 MB had queued behind a transaction of a failed group, a healthy group served no read of 64 KiB or more.

**Cause.** Large tasks passed the blocked ones only up to twice their share of memory. Tasks that waited for the failed group through a
third one passed too, and filled the second share.

**Fix.** That bound is gone: the oldest task that is not deferred always runs, while the store keeps up. The [read
allowances](cross_group_read_burst.md) in flight at the failure bound what stays blocked.

**Test.** `TestLargeReadPassesAttemptsThatAreBlockedIndirectly`.
