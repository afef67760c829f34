# `import` and `restore` followed their endpoint to another cluster, and exited 0

**Found by** independent, model-run tests of the clients and of the operator's tools, each in 3 of 3 runs. When its address moved to a restored or newly initialized cluster, an import
reported 30,000 records, of which about 5,400 were absent. A restore whose address moved to a second restore of the same backup opened its own cluster without 6,745 of 10,000 keys.

**Cause.** Both compared the cluster's ID only at their start. Their client [moves once all its addresses have](bug-listed_endpoint_other_cluster.md).

**Fix.** They set the client's `ClusterID`, so it disconnects from any other cluster. The load then fails after its 90 s without progress, with both IDs in the error.

A test of the first version found two mistakes with nodes of 83e5266, which name no cluster: an import still moved to one, and a restore into one failed.
Such a node is now used until a node has named a cluster, and never afterwards. A load can thus still move between two clusters that both run an earlier release.

**Tests.** `TestLoadWritesToNoOtherClusterThanThatOfItsStart` of the command, and `client.TestClientWithAClusterIDUsesANodeWithoutOneOnlyUntilANodeNamesOne`.
