# A recovered snapshot transfer counted a preemption as progress

**Found by** `.ci/run` on a loaded host: `storage.TestSnapshotSurvivesCrashAtEveryWrite` failed once with "the source does not hold snapshot".

**Cause.** A receiver whose sources have lost its snapshot waits for them for as long as the copy has run. `startTransfer` read the clock
once for the start and once for the last progress, so a preemption between the two counted as copying. Over about 4 ms, that made the next
call return the error instead of requesting a new snapshot. A server repeats the call, so it lost only that time. The cause is from
timings of passing runs; the failure itself did not repeat.

**Fix.** Both are one reading.

**Test.** `storage.TestTransferWithoutProgressDoesNotWaitForItsSources`.
