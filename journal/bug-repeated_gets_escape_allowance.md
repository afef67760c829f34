# Repeated gets of one value escaped the read allowance

An independent, model-run test of the core found it on real processes. 600 writes that each got one value of 32 KB 125 times sent healthy replicas
into snapshots, and took one to 1,207 MiB with a budget of 1,024.

**Cause.** An allowance counts each value once, but each `get` copies it into the result, which a write also stores.

**Fix.** A plan follows each value through its moves, and finds the most gets that return one. The coordinator divides the allowance by that number,
and multiplies the reservation by it. Values that a request gets from its own puts count toward its cost.

The same test's reading of the code showed that a recount of the windows omitted large writes that waited in a bulk flow. It now includes them.

**Tests.** `coordinator.TestBurstOfRepeatedGetsHasBoundedResultsInFlight` and `TestLargeWritesThatWaitInABulkFlowStayInTheWindow`.
