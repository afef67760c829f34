# Repeated gets of one value escaped the read allowance

An independent, model-run test of the core found it on real processes. 600 writes that each got one value of 32 KB 125 times sent healthy replicas
into snapshots, and took one to 1,207 MiB with a budget of 1,024.

**Cause.** An allowance counted each value once, but each `get` copies it into the result, which a write also stores.

**Fix.** A plan follows each value through its moves, and a program states how often each key's value is returned again. The group counts it that often.
Values that a request gets from its own puts count toward its cost.

**What failed.** The first fix multiplied all bytes by the highest count, in the coordinator. A second test showed that repeated gets of an absent key
then reserved 8 MB for a result of 64 KB, and that over 100 of 600 such writes timed out.

The first test's reading of the code also showed that a recount of the windows omitted large writes that waited in a bulk flow. It now includes them.

**Tests.** `execution.TestAllowanceCountsAValueOnceForEachGet`, `coordinator.TestGetsOfARequestsOwnPutCountTowardItsCost` and
`coordinator.TestLargeWritesThatWaitInABulkFlowStayInTheWindow`.
