# Rolling restart

## Problem

A restart must fail no request and keep the latency contract of 2.5 round trips.

## Method

Five regions of three nodes on one 32-core host, with the round trips and jitter of `scenarios/calm.toml`, and 5,000 open-loop
three-key transactions per second. Other jobs kept the load average between 30 and 60. Each figure is from one run, with about
19,000 samples per region, so p99.99 is close to the maximum.

| run | failed requests | worst ratio after SIGTERM | worst ratio after the start |
| --- | --- | --- | --- |
| all 15 nodes, each started at once after its exit | 0 | not separated | 2.57 (p99.99 2.52) |
| 5 nodes, each down for 1.5 s | 0 | 1.37 to 1.68 | 3.84 to 4.84 |
| the same, with the change below | 0 | 1.37 to 1.61 | 1.99 to 2.53 |

## Findings

The first guess was the drain, because it redirects clients. Separating the two phases showed that the stop is cheap and the
start is not. The slowest requests had been refused three or four times. A restarted replica saw only its own old slots until
the first remote heartbeat, concluded that its group had no quorum, and told the coordinators of its region. They all refused
the group's requests, and the clients backed off for 200 ms. The change is that a replica withholds that verdict for its first 800 ms.

That change first reached the main line with its statements in the wrong order, where it had no effect. The table's last row has
not been measured again since the correction. `simulation.TestRestartedReplicaCausesNoRefusalInItsRegion` fails without the change.

The slowest requests that remain wait for a report or a vote for about a round trip, just after the start. One cause, found later, was the change of generation (`rejoin.md`). `life-cycle.md` has the others.

## Status must be fresh

A node first cached the status of its peers for 500 ms. With a status page open, `forestamp status --wait` right after a restart
could then have returned the healthy status from before it, and let a script stop the next replica too early. Concurrent callers now
share one query, but only one that began after their call.
