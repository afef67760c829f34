# The Go client sent large and small calls to different clusters

**Found by** a model's reading of the second set of connections, which no release has had. A test with scripted nodes then showed it.

**Symptom.** After its address had moved to another cluster, one client committed small puts in one cluster and large ones in the other.
Either one set of connections reconnected while the other kept the old standby, or the first large call dialed after the move.

**Cause.** Each set had its own copy of [the cluster's ID](standby_of_old_cluster.md).

**Fix.** Both sets share the ID that any listed endpoint has last reported, and that of each listed address. Before a call is routed, a
connection that contradicts them is closed.

**Cost.** One comparison of strings per endpoint and attempt, which was not measured.

**Test.** `TestLargeAndSmallCallsUseTheSameCluster`.
