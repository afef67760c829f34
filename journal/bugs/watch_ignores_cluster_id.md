# A watch delivered the feed of another cluster

**Found by** a model-run test of the clients and the change feed.

**Symptom.** After an address had come to lead to another cluster, a new watch delivered that cluster's writes, even with `Options.ClusterID`. A client that only watched lost all its endpoints if one address did so.

**Cause.** A watch has its own connection, whose cluster no client compared. And only a commit made a client keep its cluster when the addresses disagree.

**Fix.** A node names its cluster in the headers of a watch, and the clients treat another one as an interruption. A watch fixes the client's cluster as a call does.

**Cost.** A node of the previous release sends no such header.

**Tests.** `client.TestWatchRefusesAConnectionToAnotherCluster`, `client.TestWatchKeepsTheClientInItsCluster`, and in Python `test_stream_checks_its_cluster_merges_responses_and_can_be_canceled`.
