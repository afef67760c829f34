# The procedures for a removal and a migration lost unread changes

**Found by** a model-run audit of the promises, and a test of the manual.

**Symptom.** `status` and the table of states said to stop a removed node, which alone holds its group's records. No command named the time that consumers had to pass. The migration stopped the old cluster without a step for consumers or the archiver.

**Cause.** Each was written before the feed existed, or without it in mind.

**Fix.** The manual keeps removed nodes for the retention, after which their records would have expired anyway. `topology status` and `apply --wait` print the time that permits an earlier stop.
The migration waits for the archive and the consumers, and gives those a token of the new cluster. A removal cannot wait for them by itself, because the cluster does not know a consumer that is disconnected.

**Cost.** By default, removed machines run for another day.

**Tests.** `localcluster.TestGroupsJoinAndLeaveUnderLoad` requires the printed time.
