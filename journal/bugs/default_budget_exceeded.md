# Busy clients exceeded the default memory budget

**Found by** a model-run test of all pools at once, after the sum of the limits had shown that it was possible.

**Symptom.** 10,000 gRPC clients with values of 40 KB took a node with a budget of 1,024 MiB to 2,096, and one in a cgroup of that size was killed. With a full point index, 3,000 clients sufficed.

**Cause.** gRPC's stream windows, the copies of a burst and the queues for peers were in no sum, and the heap borrowed memory that the point index had taken.

**Fix.** A node measures its memory, and near the budget admits fewer large calls and connections and stops reading from clients. The queues for peers share one limit. [The figures and costs](../memory-bound.md) have their own entry.

**Tests.** In `budget`, `TestReadsWaitForOneCollectionIfGarbageExceedsTheLimit`, `TestUnfinishedReadsCountAsMemory`, `TestConnectionsAreClosedOnlyIfTheWorkInProgressFreesNoMemory`, `TestReadsContinueIfClientsAreNotTheCause`
and `TestConnectionsAreAdmittedWhileTheyLeaveRoom`; `listener.TestOpenConnectionIsNotServedWhileTheGateIsClosed`, `api.TestFewerLargeCallsStartWhileTheHeapIsShort`, `transport.TestStalledPeersShareTheQueueMemory` and
`execution.TestRecordOfMediumValuesDoesNotGrowEntryByEntry`. A test with 3,500 real clients and a budget of 384 MiB was not kept: it took up to 50 s, and the old code passed one run of two.
