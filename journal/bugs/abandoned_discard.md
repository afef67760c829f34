# A discard that was abandoned left no replica running

**Found by** an independent, model-run reading of the code. It has not shown on real processes; a unit test forces the order of events.

**Cause.** A replica stopped for a discard when its store was redundant, and checked that again up to 100 ms later. A batch in between, or a lower redundant slot, made it keep the store.
It then waited for that store's writes, which waited for space, and without a replica no heartbeat could make the store redundant again.

**Fix.** The check is made once, between two steps of execution, and no step follows it. Durable slots do not fall, so its result stays valid.

A difference without a majority that was reported in those 100 ms still kept the store, and that node waited for space. The goroutine that makes the check now discards the store itself,
at once. A difference is thus either known at the check, and the replica keeps running, or it arrives after the discard has begun, as it could before.

**Tests.** `replica.TestRequestedDiscardIsFinal`, `TestReplicaKeepsRunningIfADisputePrecedesItsDiscard`, `TestReplicaHasASuccessorIfADisputeFollowsItsDiscard` and `TestStoppedReplicaDoesNotDiscardTheStoreOfItsSuccessor`.
