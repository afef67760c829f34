# A burst of retries made replicas restart in a loop

**Found by** an independent, model-run test of memory and overload.

**Symptom.** Under a memory limit of twice the budget, 600 retries with results of 3 MB had the replicas killed 101 times in 90 s.

**Cause.** That of [the burst itself](duplicate_result_memory.md). The attempts are in the vote log, so each start executed them again.

**Fix.** The same. Attempts in the log of an earlier release have no allowance, which is why duplicates also wait for memory in the replica.

**Test.** `TestDuplicatesWithLargeResultsWaitForRoomInTheBacklog` executes attempts without allowances.
