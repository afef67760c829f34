# A further stream of the Go client could reach another cluster

**Found by** a model-run review of the client, and shown with two mock nodes only.

**Cause.** Under load the client opens further connections to a remote node, and ignored their first message. If the address had meanwhile moved to
another cluster while the first connection was still open, calls went to both.

**Fix.** A further stream with another cluster's ID sends nothing and ends the session. The next session [checks the node](standby_of_old_cluster.md) as usual.

**Test.** `client.TestExtraStreamToAnotherClusterEndsTheSession`.
