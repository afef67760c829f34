# Seeds that made no progress

Random seeds of the simulator found three stalls.

| cause | fix | test |
| --- | --- | --- |
| A batch that was accepted during a forward clock step filled the memory for held batches until its slot. | A replica that would refuse a batch first evicts those that are over 10 s ahead and beyond every known ballot. That equals a lost message. | `ordering.TestBatchAcceptedDuringAClockStepDoesNotBlockLaterBatches` |
| With a slow member in a bare majority, coordinators took undecided attempts for lost, and their new stamps kept it overloaded. | A coordinator waits while the decision is overdue. | `coordinator.TestUndecidedAttemptIsNotStampedAgain` |
| One long round trip, to a peer that then fell silent, set every retry interval. | It is limited to twice the longest one among the peers that are heard, plus a margin. | `health.TestQueueOnTheLinkToASilentPeerLengthensNoTimeout` |
