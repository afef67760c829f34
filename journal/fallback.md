# Clients that outlive their region's servers

## Problem

A client of a region without servers had no node to call. Listing another region's nodes in `Endpoints` did not help: they got calls while the local
nodes were healthy, and one set of usual delays made them look stalled.

There is little time to spare. With the round trips of `scenarios/returns.toml`, region 0 is allowed 375 ms. Its best fallback is 70 ms away and
commits in about 195, so neither a backoff nor a wrong first choice fits.

## Options

| question | rejected, not built | chosen |
| --- | --- | --- |
| Which region? | The nearest, whose own farthest replica may be much farther. Probing with transactions, which costs every region work. | Round trip plus the commit latency that each node reports. |
| When to leave? | On a refusal, which one blocked partition causes everywhere. On late results, which an overload causes everywhere. | When no local node is connected, ready and prompt. A drain shows in the next message of the node. |
| A silent region? | Leaving after 20 ms, which makes each brief stall cost the detour. | Hedge after 20 ms, and leave after one commit latency. |
| The first round trip | A larger HTTP/2 window, which is server memory for every stream and does nothing for slow start. | Several idle connections, by the client's own byte rate. |

At 6,000 trades/s and 120 ms, about 250 KB are in flight. One stream's window is 128 KiB, and an idle TCP connection starts with 14 KB. The gain of the
further connections was not measured by itself, because the test network has large packets.

## Rules, and the test that fails without each

Each rule but the last was disabled in turn. The tests are in `client/`.

| rule | test |
| --- | --- |
| Regions are ranked by total latency; an `unavailable` node is skipped | `TestDrainAndReturnOfARegionLoseNoTime` |
| Late results move no call or hedge unless the node is `lagging` | `TestOtherRegionsGetNoCallsWhileALocalNodeMeetsTheContract` |
| A redirection leaves at once; one from an `unavailable` node is not counted; such a node is pinged even at a low rate | `TestClientWithFewCallsLeavesAndReturns` |
| The first pong ranks a region | `TestRefusalByEveryLocalNodeMovesOnlyThatCall` |
| A silent region is hedged without waiting for due times or a ping, and then left | `TestSilentRegionIsHedgedAndThenLeft` |
| A node whose mean delay is too long is left for 2 s | `TestRegionThatIsTooSlowIsLeftUntilItRecovers` |
| Fallback nodes are pinged every 250 ms under load | `TestFallbackThatDrainsIsKnownBeforeItIsNeeded` |
| The round trip to a remote region is not doubled in its limits | `TestSlowNodeOfTheFallbackRegionIsAvoided` |
| A new client waits 250 ms for its own region | `TestFirstCallWaitsForALocalConnection` |
| Connections follow the byte rate | `TestStreamsToRemoteNodesFollowTheLoad` |

## Measurements

Ten servers of 8 cores with TLS and five load machines, 30,000 trades/s. The figures are ratios of region 0, whose servers got SIGTERM.

| commit | period | p50 | p99.99 | max | trades without a result |
| --- | --- | --- | --- | --- | --- |
| b57eed9, one run, not verified | the 3 s around the drain | | 1.91 | 1.92 | 0 |
| | the next 33 s | 1.76 | 2.43 | 2.49 | 0 |

The drain cost nothing, and no call was retried. The tail was not the client's: with four replicas, a batch that is late at one takes the slow path,
which adds 95 ms. Coordinators now widen their margin while a node is absent.

`scenarios/extra/maintenance.toml` then ran twice on another unselected set. In the second run, two of its servers lost 2.6 cores each to their hosts.
The figures are the p99.99 of the worst region.

| commit | rolling restart | region 0 stopped | its return | trades without a result | invariants |
| --- | --- | --- | --- | --- | --- |
| c4d6809, where a restart still changed the generation | 3.20 | 2.83 | 3.19 | 0 | all hold |
| 3b6c7cb | 2.36 | infinite | 2.61 | 158 | the history check did not finish; the others hold |

Both miss 2.5. In the second, 13,148 of the 13,220 late trades fell within five seconds in which admission refused calls in several regions. Outside
them, 17 trades were late while the region was stopped. Its clients were back at their local median within 10 s of its nodes being ready.

## What remains

- When all servers of a region crash, its calls in flight start over in the fallback, which can take their age plus 1.8 round trips. Only local
  standbys get copies of results.
- A slow region is measured only by calls, so up to 13% of them still go there.
