# A client wrote to another cluster through a node that had just joined it

**Found by** an independent, model-run test of the clients, in 3 of 3 runs. A listed address led to an uninitialized node, which then joined another cluster. When the client's own node failed, its next put overwrote a key there.

**Cause.** A node without a cluster ID was exempt from [the check of listed addresses](listed_endpoint_other_cluster.md), and names its new cluster only in its next message.

**Fix.** Once the Go or the Python client has a cluster, it disconnects from a node that has no ID and is unavailable, and reconnects until that node names the same cluster.

**Tests.** `client.TestClientOfAClusterSendsNoCallToAnUninitializedNode`, and its namesake in `python/tests/test_cluster_selection.py`.
