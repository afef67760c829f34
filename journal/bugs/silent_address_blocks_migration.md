# A client did not follow a migration past a listed address that had stopped answering

**Found by** a model-run reading of the clients. The manual had been narrowed to match.

**Symptom.** A migration dropped a region, in which a running Go or Python client had a fallback. The client refused the new cluster until its restart.

**Cause.** An address kept its last cluster ID for ever, and a client moves only when those agree.

**Fix.** A node tells its clients whether its group is frozen, and from which cluster its own was restored. An unreachable address no longer counts
if its cluster was last seen frozen, and a listed address leads to a cluster that was restored from that.

**Rejected.** A timeout, or counting only the addresses that answer, [sends writes to a foreign cluster](listed_endpoint_other_cluster.md) that has reused one address while the node of another restarts.
The source's ID alone does the same for a copy that was restored as a rehearsal. Without a freeze, a real restore looks exactly like such a copy, so its procedure still moves all addresses.

**Cost.** Two fields in `Node`. A client must hear of the freeze, which takes an idle one up to 12 s, and a node of the fifth release does not report it. The TypeScript example keeps the earlier rule.

**Tests.** `client.TestUnreachableAddressHoldsTheClientExceptInAMigration`, two in `python/tests/test_cluster_selection.py`, and `statetest.TestClientFollowsAMigrationPastAnUnreachableAddress` with real nodes.
