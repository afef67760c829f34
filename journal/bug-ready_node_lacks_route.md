# With many blocked links, a ready node's calls had no result (partly open)

**Found by** `TestRandomBlockedLinks` with `-link-sets 300`, in place of its default of 12. 8 of the 900 sets failed. The two that were also run on 83e5266 failed there too.

| cause | fix | test in `simulation` |
| --- | --- | --- |
| Replicas passed a batch on only while its coordinator reached no healthy majority. But the votes of three replicas of five lose if those do not all hear each other. | They always pass it on to the unreached replicas that they hear, so a replica that is down causes no copies. | `TestBatchIsPassedOnAlthoughItReachesAMajority` |
| The last link of a route through a third column is unknown. Two such routes, both blocked, replaced the only working one, whose relay was slow. | While the known routes reach no healthy majority, a third column ranks as slow. | `TestBatchTakesASlowRelayIfNoOtherRouteIsKnownToWork` |

**Still open.** 3 of the 900 sets fail: 205 and 266 with five regions, and 128 with three, which passed before. Each blocks about half or more of the pairs of nodes, in at least one
direction. A batch is passed on once only, and so can miss a majority. Other messages are not passed on, so two groups may lack a route for their reports. Readiness checks neither.
`TestReadyNodeCommitsWithMostLinksBlocked` is an expected failure.

**What failed.** Never passing a batch to a silent replica broke sets with one-way links: 8 of 900 failed. Varying the third column between retries gave 5.
A complete fix needs routing by the state of all links.
