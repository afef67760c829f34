# A region refused partitions for 2 s after they were unblocked

**Found by** `compatibility.TestEarlierReleaseKilledUnderLoadKeepsEveryCommitAndResult`, once in CI and in 1 of 80 further runs. After a start of all nodes, every attempt of a scan
got "a partition of the request is overloaded". No release has the bug.

**Cause.** Groups start at different times, so partitions are blocked briefly, and a region whose replica is not yet active gets [their list relayed](blocked_list_empty_behind_blocked_links.md).
Nothing replaced that list before its lifetime of 2 s ended: a list without blocked partitions was not relayed, and outside an outage a local replica that has listed nothing sends no empty list.
In a trace of 80 runs, 11 nodes kept such a list until it expired. The backoff of pulls was also suspected, but the traces did not show it.

**Fix.** The lists that follow a blocked one are relayed too, for its lifetime. A node discards a relayed list once its local replica can send lists and no group is blocked.
In 80 traced runs, a partition then stayed listed for at most 220 ms while no group was blocked. The compatibility test passed 320 of 320 runs.

**Failed attempt.** Discarding the list by setting it to nil crashed a node in 1 of 80 runs, because it was still due to be forwarded. It now expires instead.

**Cost.** Up to 2 s of further relayed lists.

**Tests.** `health.TestRelayedListEndsWhenItsPartitionsAreUnblocked` and `health.TestRelayedListEndsWhenTheLocalReplicaReturnsWithoutAList`.
