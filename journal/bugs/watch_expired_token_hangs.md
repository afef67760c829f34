# A watch never learned that its token had expired

**Found by** a model-run test of the clients and the change feed.

**Symptom.** With one node down, or for a token from before a group's removal, the Go client and the command repeated `has sent nothing for 5s` without end.

**Cause.** After the expiry, the node searched for the oldest token without heartbeats. That took 5 s with a silent replica and 10 s with a stopped group, and the client left after 5 s.

**Fix.** The search asks the replicas concurrently, and ends after 2.5 s with what it has. For a removed group without an answer it takes the last slot.

**Cost.** The oldest token ignores the records of silent replicas.

**Tests.** `feedtest.TestStalledConsumerDelaysNoCommitAndItsTokenExpires`, `feed.TestOldestTokenNeedsNoNodeOfARemovedGroup`.
