# With many blocked links, a ready node's calls had no result

**Found by** `TestRandomBlockedLinks` with `-link-sets 300`, in place of its default of 12. 8 of the 900 sets failed. The two that were also run on 83e5266 failed there too.

| cause | fix | test in `simulation` |
| --- | --- | --- |
| Replicas passed a batch on only while its coordinator reached no healthy majority. But the votes of three replicas of five lose if those do not all hear each other. | They always pass it on to the unreached replicas that they hear, so a replica that is down causes no copies. | `TestBatchIsPassedOnAlthoughItReachesAMajority` |
| The last link of a route through a third column is unknown. Two such routes, both blocked, replaced the only working one, whose relay was slow. | While the known routes reach no healthy majority, a third column ranks as slow. | `TestBatchTakesASlowRelayIfNoOtherRouteIsKnownToWork` |

After those two fixes, 3 of the 900 sets failed, and 58 of 900 with 25 to 45% of the directed links blocked. A batch was passed on once only, and so could
miss a majority. Other messages were not passed on, so two groups could lack a route for their reports. Readiness checked neither.

## Relay paths

| change | reason |
| --- | --- |
| A node asks its peers for their paths to every node that it has not reached for 800 ms. | Each peer does the same, so any chain of up to 16 two-way links becomes a path. |
| Ballots, batches, pulls, their answers and results also take such a path while their route is blocked. | Replicas with only one-way links between them got no answer to a request for ballots. |
| Readiness needs paths of up to 8 hops to a majority of every working group, and a current status of it. | One healthy replica had sufficed. The majorities that a ready node reaches now also reach each other. |
| A repeated batch is also passed to silent replicas, and from one of those to the other. | A replica can vote over one-way links. |

The same search found [a livelock of the consensus](contested_batch_livelock.md). With both fixes and `-link-sets 600`, none of the 1,800 sets of `TestRandomBlockedLinks` fails,
and none of the 3,000 of `TestReadyNodesCommitWithManyRandomBlockedLinks`, which blocks 15 to 50%. The latter, `TestReadyNodeCommitsWithMostLinksBlocked` and
`TestGroupWithOnlyOneWayLinksDecidesThroughAnotherGroup` fail without relay paths. These tests have a light load and no bulk calls.

**Cost.** While a node is down, each other node sends each peer one byte per group every 200 ms. Nobody answers (`TestCrashOfRegionsCausesNoRelayPaths`). While two regions are
disconnected, their ballots pass through a third. The peer protocol has three more kinds of messages, which a node that lacks them ignores.

A node still stays ready, and refuses a group's requests, [if no node that it can reach hears that group](ready_without_group_contact.md).

**What failed.** Never passing a batch to a silent replica broke sets with one-way links: 8 of 900 failed. Varying the third column between retries gave 5.
Sending a second copy whenever the last link of a third column was unknown loaded the slow relays that the column avoids; the last relay now repairs that link itself.
Flooding the state of all links was not built: with 1,000 nodes, each would get 200,000 messages per round.
