# Overlapping faults

## Problem

`peak_faults.toml` missed 2.5 in [11 of 12 windows](peak-faults-runs.md), with 16,000 to 108,000 late trades. A feedback loop was suspected, but nothing was isolated.

## Method and floors

A copy at a fifth of the rate, with every trade's sample listed by region and episode, separated the causes in the protocol from those of load: it had 683 late
trades, all within three events. A copy at 25,000 trades/s on 10 cores showed the loop. The full rate on a quiet host then left one more cause, its disk.
No model of the scenario was built in the simulator, whose clients are not the Go client, in which half of these causes were.

The floors count link delays only, with today's quorums, and with the result from the best region.

| window | worst event | floor |
| --- | --- | --- |
| 3 to 21 s | two replicas of a group pause, in regions 2 and 3 | 1.61 |
| 21 to 35 s | one pauses in region 0 | 1.30 |
| 35 to 56 s | region 1's is down, and region 0's pauses | 2.03 |
| | region 1's other node pauses, and its clients stay in their region; if they leave it | 2.9; 1.29 |
| 56 to 90 s | one is down in region 0 | 1.30 |

No event leaves a group without a running majority.

## Causes

The ratios are of the slowest trade of that event, on 10 cores: before at 10,000 trades/s, and after at 15,000 or 25,000. Each is one run. The first, third and fourth
remedy were in one build, and are told apart by their events.

| cause | before | remedy | after |
| --- | --- | --- | --- |
| The last node of a region pauses. | 3.63 | A client with one local node connects to that node's replicas, which get copies of its results. | 2.53 |
| Then: with no live second route, batches for near regions waited in buffers for up to 5 ms. The pause split the votes, and the hot accounts waited in every region. | 2.64 | They leave at once unless the second route is healthy. | 2.13 |
| A node that has stalled hands its batches to a neighbor that has just paused. They waited for the whole pause. Any stall of 6 ms starts handovers, so on a busy host this could hit any pause. | 3.12; 2.54 | The neighbor acknowledges. After 7 ms the node broadcasts the batch itself. | 2.28; under 2.1 |
| The standby of a paused node has late results too, because it lacks the paused node's reports. The client waited for up to 160 ms until it found the standby healthy. | 2.42 | A silent node is left for any that answers. | under 2.1 |

Two smaller changes have tests, but no measurement by themselves. Briefly late results no longer postpone the hedge of an unstamped call, which gains 12 ms. An overdue handover that has lost
any headroom is stamped again, since one run showed what looked like a split vote after such a broadcast.

Two broadcasters for every batch would remove the third cause too. It was not measured: it costs every batch 3 ms and local bytes, and a region with one healthy neighbor gains nothing.

## The loop

A late result started a hedge, and each hedge a second attempt, in the same queues. In a collapse 40% to 70% of the calls were hedged, although both nodes answered pings.
The hedge of a stamped write now only waits for the copy of the first attempt's result. It gets an attempt after 1.5 round trips, or as soon as any copy shows an exclusion.

The first 66 s of the scenario, with its next crash moved to 63 s, alternately on the quiet host (cdecfaf, and the change alone on top of it):

| | before | after |
| --- | --- | --- |
| duplicate evaluations in the second of the pause at 40 s | 19,000; 27,000; 17,000 | 1,000; 1,000; not printed |
| late trades before 56 s | 8,673; 16,899; 9,362 | 65; 41,550; 3 |
| late trades in all | 69,576; 18,142; 9,374 | 92,791; 271,141; 14,699 |

**The total did not improve.** The slowest trades of nearly every large episode had waited for syncs of 30 to 150 ms. All ten nodes share one disk of about 600 MB/s, and write 435 on average.
The reports showed that as a vote wait, so they now have the cause `log_sync`, and the longest fsync of each second.

## The disk

- **Catch-up** ran at up to twelve times the write rate, and five of those six runs had late trades at 60 or 61 s. It now slows to 1.75 times while the group lags more than before.
  **That guess was wrong for this event.** The benchmark keeps only 256 MiB of records, about 14 s at this rate, and the node applied no record before 64 s, so it must have copied a snapshot.
  The limit applies to the two short crashes, and its gain is not isolated.
  A limit by the peers' sync time was not built: it needs a field in heartbeats, and misses saturated links and cores.
- **A flush** wrote 200 MB/s, beside 17 for the log and the records. It now runs a quarter of the time unless something waits for it. At 25,000 trades/s, the writes of ten nodes over 100 ms
  peaked at 353 MB/s instead of 575, with a mean of 252.

The whole scenario, alternately on the quiet host, without verification. Both builds have the remedies above; 944dcd52 adds the pacing and the two smaller changes. The columns are the worst region's p99.99.

| commit | 3 to 21 s | 21 to 35 s | 35 to 56 s | 56 to 90 s | late trades | longest fsync, ms | µs per trade | bytes between regions | CPU wait, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 727dfc0c | 2.29 | 2.41 | 2.48 | infinite | 60,457 | | 311 | 3,236 | 76 |
| 944dcd52 | 2.42 | 2.09 | 3.80 | 2.98 | 26,558 | 390 | 298 | 3,119 | 13 |
| 727dfc0c | 2.33 | 3.71 | 2.40 | 3.23 | 37,146 | | 284 | 3,017 | 2 |
| 944dcd52 | 2.26 | 2.09 | 3.75 | 2.59 | 7,050 | 131 | 274 | 3,096 | 1 |
| 727dfc0c | 2.27 | 1.97 | 3.37 | 2.69 | 9,028 | | 269 | 3,017 | 1 |
| 944dcd52 | lost | | | | | | | | 3 |

The script that summarized the last run failed on a second that had late trades and no sample of execution lag. The first run left 2,450 trades without a result.
The ranges overlap, so the pacing shows no gain in latency beyond the noise.

The copy at a fifth of the rate then passed every check and invariant in one run: 2.16, 1.63, 2.29 and 1.61, without a late trade. It took 448 µs and 3,308 bytes between regions per trade,
1.06 and 1.10 times the figures of 40 s without its events.

One run of 9595150c, which has the [pacer](background-pacing.md), also failed: 2.29, 2.00, **2.56** and **infinite**, without verification, at 292 µs per trade and with a CPU wait of 2 s.
Of its 74,594 late trades, 36 were refused, at 78.5 s. The leading causes were `execution_queue` (26,531), `vote_wait` (24,395), `log_sync` (11,345) and `report_wait` (7,720).
All but 134 were in seconds 60 to 78, after the return of the node that had been down for 20 s; it was still 12 s behind at 76 s. The six worst seconds had fsyncs of 108 to 197 ms,
but three seconds with over 1,000 late trades had none above 37 ms. So the pacer did not remove the slow fsyncs.

## The other scenarios

One run each of e6699351 and b980f1ee, which both have all of the above, on the quiet host and without verification. No miss was traced.

| scenario | limit | p99.99 |
| --- | --- | --- |
| `exchange` | 1.5 | 1.499; 1.53 |
| `pauses` | 1.5 | 1.52; 1.49 |
| `slow_nodes`, one slow node | 1.75 | 1.39; 1.46 |
| three | 2.0 | 2.89; 2.21 |
| five | 2.5 | 2.00; 1.98 |

## What remains

- **The scenario still fails in every run.** In the two runs of 944dcd52, each second with over 400 late trades had one of 62 ms or more. With three voters one such sync stops the group. The host's
  disk is the limit from about 35 s on, and no run on a faster one was made.
- With region 1 down and region 0 paused, a trade takes 2.3, and one that is hedged first 2.4 to 2.6, against the floor of 2.03. The absence margin and the hedge are most of the difference.
- There is no common budget for redundant work. With a pause every second and a second one in the same group every two, 22,000 trades/s on 10 cores needed 4.4 KB between regions per trade, against 3.2 in a calm run that
  was itself disturbed. Subscriptions outlast a pause by 0.9 s, and have two sources. Shorter leases are untried.
- At 90% of all cores, the same 10 cores still collapsed for seconds in both runs with the waiting hedges. Shared attempts then tripled.
