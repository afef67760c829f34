# After a crash during `upgrade finalize`, the rollback of a minority stops a group (open)

**Found by** a model-run test of ordering, in 3 of 3 runs. All nodes crashed when two of three, or three of five, had promised the later version. The others started the earlier release.
Nothing committed in 70 s, while `status` said that the attempt would end within a minute. The group resumed within 2 s once all ran the new binary. No data was lost.

**Cause.** The nodes that have promised refuse the others. A start after a crash of all replicas needs three of three or four of five, and the cancellation of the attempt needs a commit.

**Why it is open.** A node [drops its promise](rollback_after_interrupted_finalize.md) only once a majority has rolled back. A minority may be empty disks or old copies in place of members that have promised, so the attempt may have succeeded.
Dropping the promise then could let an earlier release take part after the version has risen. `status` now names the remedy instead of a time.

**Test.** `upgrade.TestGroupResumesAfterACrashDuringFinalizeAndTheRollbackOfAMinority` is an expected failure.
