# A new client's first call failed while its region was drained

**Found by** an independent, model-run test of [the wait for fallbacks](python_fallback_other_cluster.md). With healthy fallbacks at 140 and 190 ms, 10 of 20 first calls failed in Go, and 2 of 20 in Python.
With an uninitialized local node, the first fallback to answer also selected the cluster.

**Cause.** A connected local node ended that wait even if it was unavailable, and then refused every attempt before a fallback had connected.

**Fix.** Only an available one ends it.

**Cost.** Such a first call waits for the most distant fallback, at most 1.5 s.

**Tests.** `client.TestFirstCallWaitsForAFallbackWhileTheRegionIsDrained`, and `test_unavailable_local_node_does_not_end_the_wait_for_the_fallbacks` in `python/tests/test_cluster_selection.py`.
