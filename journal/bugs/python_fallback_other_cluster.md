# A new client used another cluster through a fallback address

**Found by** an independent, model-run test of [the previous fix](python_blocked_loop_other_cluster.md), in 3 of 3 runs. The client's region was down, and one of two fallback addresses led to another cluster.

**Cause.** The first call waited only for the endpoints of the region, so the first fallback to answer selected the cluster. The Go client had the same rule.

**Fix.** While no endpoint of the region is connected, both clients also wait for the fallbacks, for up to 1.5 s. The 250 ms of the local endpoints
were too short at real round trips, in 3 of 3 runs.

**Cost.** While its own region is down, a new client's first call waits for the most distant fallback, or 1.5 s for one that neither answers nor refuses.

**Tests.** `client.TestFirstCallThroughAFallbackWaitsForTheOtherFallbacks`, its namesake in `python/tests/test_cluster_selection.py`, and `client.TestNewClientRefusesDistantFallbacksOfTwoClusters`.
