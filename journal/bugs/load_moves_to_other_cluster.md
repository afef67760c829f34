# `import` and `restore` followed their endpoint to another cluster, and exited 0

**Found by** independent, model-run tests of the clients and of the operator's tools, each in 3 of 3 runs. When its address moved to a restored or newly initialized cluster, an import
reported 30,000 records, of which about 5,400 were absent. A restore whose address moved to a second restore of the same backup opened its own cluster without 6,745 of 10,000 keys.

**Cause.** Both compared the cluster's ID only at their start. Their client [moves once all its addresses have](listed_endpoint_other_cluster.md).

**Fix.** They set the client's `ClusterID`, so it disconnects from any other cluster. The load then fails after its 90 s without progress, with both IDs in the error.

Two earlier versions exempted nodes that name no cluster, so that loads into 83e5266 kept working. Independent tests broke both: an import moved to a cluster of 83e5266,
and a client wrote through an uninitialized node that then joined another cluster, and through a discovered standby. `ClusterID` now has no exemption.

**Cost.** A load into an earlier release needs that release's command. `restore` notices before it closes the cluster.

**Tests.** `TestLoadWritesToNoOtherClusterThanThatOfItsStart` of the command, and `client.TestClientWithAClusterIDUsesNoNodeWithoutOne`.
