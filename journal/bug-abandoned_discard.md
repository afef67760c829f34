# A discard that was abandoned left no replica running (partly open)

**Found by** an independent, model-run reading of the code. It has not shown on real processes; a unit test forces the order of events.

**Cause.** A replica stopped for a discard when its store was redundant, and checked that again up to 100 ms later. A batch in between, or a lower redundant slot, made it keep the store.
It then waited for that store's writes, which waited for space, and without a replica no heartbeat could make the store redundant again.

**Fix.** The check is made once, between two steps of execution, and no step follows it. Durable slots do not fall, so its result stays valid.

A difference without a majority that is reported in those 100 ms still keeps the store, which may be the only correct one. That node then waits for space.
This stays open: a discard regardless would give up data for the availability of one node, and a successor needs a durable store.
A difference that was known before the request had the same effect, because the redundant slot follows only with the next view. The request now checks for it.

**Tests.** `server.TestRequestedDiscardIsFinal` and `TestReplicaWithADisputedStoreDoesNotStopForADiscard`.
`TestReplicaHasASuccessorIfADisputeFollowsItsDiscardRequest` is expected to fail.
