# Routing around a slow or paused coordinator

## Problem

Replicas outvote a paused replica, but a paused coordinator holds its clients' requests for the whole pause. A commit takes 1.1
round trips of 150 ms and the target is 1.5, so about 60 ms are left for detection and recovery together.

The first version sent a heartbeat every 3 ms on each busy stream, and hedged all calls of a node after 8 ms of silence. It failed
in three ways. A slow coordinator still sent heartbeats, so its calls waited 600 to 1,000 ms. Among 20 nodes one was always silent
for 15 ms, and each silence repeated 200 ms of its calls ([real machines](real-machines.md)). And the heartbeats of a few thousand
streams saturated a node ([interfaces](interfaces.md#many-streams)).

## Options

| option | cost |
| --- | --- |
| Hedge each request when it is overdue (not built) | A request that the node never read takes 2.2 round trips. |
| Send every request to two nodes (not built) | Twice the attempts, all the time. |
| Detect silence, then retry on any node | A request that was about to finish starts over: p99.99 of 321 ms at a 150 ms delay. |
| Detect silence, then hedge to the standby, which has copies of the results (fc8c833) | The three failures above. A margin that grew with short silences showed no gain (1.78 against 1.57 without, one run each), and one that grew with the node count used up to 40 of the 60 ms. Both are deleted. |
| **Acknowledge each stamp with its due time; hedge what is overdue** | One more message per batch, and none in between. |

With acknowledgements, the client knows which calls would have to start over. It hedges those at once, and a stamped write only when
its result is due. A silence that ends before then costs nothing.

## Rules, and the test that fails without each

Each rule was disabled in turn. The tests are in `client/` and run on a scripted clock.

| rule | test |
| --- | --- |
| Delays count relative to the lower quartile of the nodes | `TestPauseIsDetectedWhileAllNodesStampLate` |
| A stamp is not expected sooner than a pong | `TestFirstCallOfADistantClientIsNotHedged` |
| No new calls from a lag of 8 ms | `TestNodeGetsNoNewCallsWellBeforeItsCallsAreHedged` |
| No hedge before a lag of 20 ms; a stamped write waits until it is due | `TestBriefSilencesAmongManyNodesCauseFewHedges` |
| An overdue result is lag | `TestLoneCallIsAtTheStandbyBeforeTheCopyOfItsResult` |
| ... unless a later call has its result | `TestDelayThatEveryNodeSharesCausesNoHedges/hot_keys` |
| ... that is not a hedge | `TestCopiedResultDoesNotHideAnEarlierOverdueOne` |
| A ping after 250 ms without a message | `TestPingFindsAPauseThatOnlyAnOvertakenCallWaitsFor` |
| A read is hedged at once | `TestStampedWriteIsHedgedWhenDueAndAReadAtOnce` |
| So is a hedge whose node stalls | `TestHedgeLeavesAStandbyThatPausesAfterStampingIt` |
| The standby's standby is the second choice | `TestPausesCostAtMostTheDetection` |
| A slow standby gets only hedges that it has a copy for | `TestLaggingStandbyGetsOnlyHedgesThatItHasACopyFor` |
| Lag is measured as of the previous tick, and not during callbacks; the target must have been heard | `TestNoHedgeWithoutEvidenceAgainstTheNode` |
| 10 ns per request byte | `TestLargeRequestHasTimeForItsTransfer` |
| Hedges are at most 10% of requests, after a burst of 10,000 | `TestHedgeBudgetBoundsDuplicates` |
| The three means, their hysteresis and recovery, the `lagging` flag, 25 ms between pings | `TestSlowNodeGetsAlmostNoCallsUntilItRecovers` |
| At most one ping per four requests; no ticks while calls only wait for results | `TestCostOfAClientFollowsItsRate` |
| An unavailable node is avoided for 250 ms | `TestUnavailableNodeIsLeftAtOnceAndAvoided` |

Three more rules were written, failed no test when disabled, and are deleted: a limit on each sample, lowering the lag between ticks,
and treating a result without an acknowledgement as a sample.

## Measurements

In the scripted tests, a healthy call takes 167 ms, and the limit is 225.

| condition | longest call, ms | hedged | calls to the slow node, of 10,000 (2,500 if healthy) |
| --- | --- | --- | --- |
| one of four nodes pauses for 300 ms every 2 s; its standby too | 193; 193 | 2.2%; 4.5% | |
| one of 12 is always silent, for 10 to 20 ms; exponentially, 15 ms on average | 198; 215 | 0; 5.4% | |
| a node runs 1 ms in 8; 12; 16 | 178; 182; 194 | 0 | 33; 25; 15 |
| it stamps 9 ms late; 600 ms | 176; 194 | 0; 0.3% | 705; 33 |
| it answers 15 ms late; 600 ms | 182; 192 | 0; 2.8% | 957; 275 |

On real processes: three regions of three nodes, a farthest round trip of 150 ms, 1,500 writes/s from one client, and faults on one
node of its region. One run each on a host with a load average near 30, with the protocol of fc8c833.

| fault | client | the node's calls, of 9,000 | hedged | p50, ms | p99 | max |
| --- | --- | --- | --- | --- | --- | --- |
| runs 1 ms in 8 | heartbeats | 2,901 | 60 | 164 | 197 | 211 |
| | acknowledgements | 31 | 0 | 159 | 172 | 193 |
| 300 ms pause every 1.5 s | heartbeats | 1,922 | 439 | 157 | 223 | 232 |
| | acknowledgements | 2,131 | 381 | 157 | 223 | 250 |

Pauses gained nothing. Their p99 is the same with both clients, and is probably the wait for the paused node as a replica.

## What failed, and what remains

- The delay of stamps alone does not show a throttled node: without the mean of the pongs, all three throttle tests fail. A stamp
  waits for its slot on every node, which hides a few milliseconds; a pong does not. Pings also probe without risking a trade.
- A node that answers pings promptly but stamps or answers late is readmitted periodically, because only calls measure that. It gets
  0.3 to 10% of the calls instead of 25%.
- With the first budget (20%, and a burst of 30,000), a host with a load average of 138 on 32 cores hedged up to half of its calls
  for some seconds. The nodes were starved in turn, so one always looked healthy. The smaller budget was not measured there.

## A hedged read never gets a copy

The standby matched copies by request ID and body. A read whose ID an earlier read had used could thus get a state from before it
began; `coordinator.TestHedgedReadIsAnsweredOnlyByItsOwnAttempt` reproduced that. A token issued per call by the first coordinator
would keep the copies safe, but needs a field in attempts, results and calls. Reads now always start a new attempt. A pause then
costs a stamped read up to one more commit latency, which is why reads are hedged without waiting until they are due.
Logged reads [later got copies](strict-read-tail.md), if their client states that it never reuses an ID.

## Hedging early while stalls are rare

With hedges from a lag of 20 ms, `exchange.toml` missed its 1.5 in four of four runs (1.55 to 1.59): the slowest trades had waited 29 to 34 ms for their
hedge. Hedging from 8 ms always would duplicate calls wherever brief stalls are common, which `TestBriefSilencesAmongManyNodesCauseFewHedges` forbids. So
the client hedges from 8 ms unless a stall has ended by itself within the last second. The wait fell to about 21 ms, and p99.99 from 1.68 to 1.51 in
one run each on a host with 14 cores of other load. `TestUnstampedCallIsHedgedToTheStandby` now requires the earlier hedge.

## Other languages

The Python client uses the stream, because its acknowledgements let the standby answer from a copy. The TypeScript example uses HTTP, where a hedge
starts over. `forestamp dev --nodes-per-region 2`, 100 puts/s for 30 s from each client at once, and one node of their region paused for 300 ms
every 2 s. One run at 64e0f9c, at a load average of 21.

| client | p50, ms | p99 | p99.9 | max |
| --- | --- | --- | --- | --- |
| TypeScript without hedges | 140 | 462 | 487 | 511 |
| TypeScript | 137 | 309 | 378 | 393 |
| Python | 136 | 199 | 214 | 240 |
