# The TypeScript example kept writing to two clusters

**Found by** a model-run test of the clients, in 3 of 3 runs.

**Symptom.** New connections to one of two URLs came to lead to another cluster, while the open ones stayed. From then on 14 to 21% of the acknowledged puts were absent from the client's cluster.

**Cause.** The [check of the cluster](listed_endpoint_other_cluster.md) relied on polls, which use other connections of the pool than the commits. No commit named its cluster.

**Fix.** Each commit carries the selected ID in the header `Forestamp-Cluster-Id`, and a node of another cluster refuses it and closes the connection. An ID in the response would only have
reported the write afterwards. A node of the fifth release ignores the header.

**Tests.** `api.TestHTTPRefusalsNeverReachTheBackend`, and the last of `examples/typescript/forestamp.test.ts`.
