# A client wrote to two clusters through its listed addresses

**Found by** an independent, model-run test of the clients, in 3 of 3 runs.

**Symptom.** A node got a new client address, and a node of another cluster took the earlier one. Up to half of a running client's acknowledged puts then went to that cluster.

**Cause.** The Go client [checked only discovered nodes](standby_of_old_cluster.md) against its other endpoints. The Python client and the TypeScript example checked none.

**Fix.** All three remember the last cluster ID of each listed address, and change their cluster only when those agree. A majority of addresses would not do, since most may have been reused,
and neither would the connected ones, since the own cluster's node may be restarting. A new client whose addresses disagree cannot know which is meant, and refuses calls with both IDs in the error.

**Limits.** A client that has only ever reached the other cluster cannot notice. Neither can one whose addresses all lead there: that is how a restore moves running clients, and a copy that was restored for a test
looks the same, so even a record of the source's ID would not tell them apart. Never moving would make every restore a restart of all programs, which then connect to whatever their addresses lead to. A CA of its own keeps a cluster apart.
Over HTTP, [each commit names its cluster](typescript_writes_other_cluster.md).

**Cost.** The first call waits up to 250 ms for a listed node that neither answers nor refuses. After a restore, a running client needs all its addresses moved.

**Tests.** `client/cluster_selection_test.go`, `python/tests/test_cluster_selection.py`, and the last two of `examples/typescript/forestamp.test.ts`.
