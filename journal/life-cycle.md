# The life cycle and catch-up

## Problem

On 236bde6 a return cost more than the outage. A replica that was seconds behind, on cold connections, counted in every estimate, and one that
had been down for 8 s needed 30 to 37 s to catch up.

| option | why not, or result |
| --- | --- |
| each estimate filters out a lagging node | The earlier design. Each had its own definition of "behind", and some had none. |
| a returning node is silent until it has caught up | Not built. Its connections would be cold when it begins to vote, and a group that needs it would wait. |
| **announced stages** | One field in the heartbeat, and one definition of "behind". |

The simulator could not show the problem until it had dials, slow start and ordered delivery. `docs/simulator.md` has the maximum without each
mechanism. Two heuristics, a second poll of the record buffer and a ranking of sources by health, failed no test when removed, and were deleted.

## Method

Servers with 8 cores in five sites, with TLS. Links are tunnelled in user space, with an MTU of 60,000. The machines were shared and not selected:
one to five of the ten lost 1 to 3 cores to their hosts in the runs that were checked for it. Each row is one run, of a build that also
printed its status five times a second. "About" marks a commit that was amended or rebased before it landed.

## Catch-up

Time from the start until `/readyz` says `healthy`, at 15,000 trades/s per group with the default memory budget.

| change | commit | outage | healthy after |
| --- | --- | --- | --- |
| requests to all peers, served outside the roles | 00b0868 | 10 s | 19.7 s |
| a window for each source; a slow source's requests move | before 2500a3d | 10 s | 7.2 s |
| no body requests or prefetching while far behind | before 2500a3d | 8 s; a region, 20 s | 6.3 s; 8.9 s |
| the changes of the next table | 0ddd257 | 8 s; a region, 20 s | 4.8 s; 6.3 s |
| the same | 8c14d82 | none; a region, 60 s | 2.9 to 5.3 s; 10.1 s |
| the same, one group | about 80a075b | 600 s | 91 s, which is 7.6 times the write rate |

One group with 4 million items of 1 KB, within 1,366 MiB for the process and its page cache, writes 21 MB of records a second:

| change | commit | MB/s | down 10 s | down 60 s | empty disk (of which the snapshot) |
| --- | --- | --- | --- | --- | --- |
| | about 2500a3d | 65 | 15.7 s | 25 s behind after 34 s | 53 s (29) |
| answers aim at half of their size limit; window of 55 MiB | about f22fcbc | 75 | 11.0 s | 1.4 s behind after 33 s | 65 s (42) |
| receive window of 2 MiB from the start | about 2a01b95 | 80 | 10.2 s | 2.8 s behind after 32 s | 51 s (34) |
| pacing, but with 500,000 items | about 80a075b | 140 | | 13.4 s, down only 35 s | |

So with large uncached values, three times the write rate was measured, and the target was five. That data was not run again with pacing.

Three guesses were wrong. The window did not cover the bandwidth-delay product: the unit test had slots of equal size, and with uneven ones nearly
every window waited a second round trip for the rest of an answer. Large `tcp_rmem` did not give large windows: `ss` showed connections that stayed at
80 KB for 13 s. And the links were not full at 80 MB/s: bursts lost up to 6% of their packets.

## Latency

`scenarios/returns.toml` on ten servers. p99.99 in the worst region that has servers, with the limit in the heading. Runs from f90948d on
were verified, and every invariant held.

| commit | crash, 2.5 | return, 2.25 | region lost, 2.5 | its return, 2.5 | afterwards, 2.0 | cause of the miss |
| --- | --- | --- | --- | --- | --- | --- |
| 236bde6 | **3.26** | **2.81** | 1.62 | **failures** | **failures** | |
| before 2500a3d | **2.76** | 1.99 | 1.73 | 2.29 | **2.33** | Clients retried instead of hedging; replicas became active with cold caches. |
| about f90948d | 1.65 | 1.63 | 1.68 | 2.14 | 1.90 | |
| about 38439b9 | **4.51** | **4.80** | 1.56 | 1.73 | 1.68 | Three starved hosts in the other group; one's frames queued until they were dropped. |
| about 80a075b | **2.69** | **2.81** | 1.41 | 1.43 | 1.43 | Two episodes of 0.3 s, with late batches of a starved node while a group had four voters. |
| 0ddd257 | 2.11 | 1.90 | 1.39 | 1.39 | 1.39 | |

`scenarios/extra/maintenance.toml`, in all five regions, with the limit 2.5. In gated runs a script restarted each node after `status --wait`. The
benchmark counts those exits as unexpected; the other seven invariants held. The first three runs were not verified.

| commit | rolling restart | region stopped | its return | cause of the miss |
| --- | --- | --- | --- | --- |
| before 2500a3d | **failures** | **4.21** | **failures** | A replica that had heard only some peers took itself as needed; a clock was 200 ms wrong. |
| before 2500a3d | **failures** | **failures** | **failures** | Five starved hosts, and no punctual relay beside a stopped node. 98.9% completed. |
| about 2500a3d | 2.33 | **3.34** | 2.11 | Slots on the slow path with four voters. |
| about f22fcbc, gated | **2.59** | 2.14 | 2.47 | Restamped batches of a starved node. |
| 2a01b95, gated | **4.07** | 2.36 | 2.14 | One episode of 0.3 s on that node. |
| 8c14d82, gated | 1.92 | **2.64** | 2.10 | Hedges and slow-path slots, on top of the 70 ms to the fallback region. |
| 0ddd257 | **3.04** | **2.57** | 2.25 | Restamped batches in one region for 0.13 s; then as above. 296 of 6.8 million trades were late. |

From 2500a3d on, every trade had a result.

## What remains

- All of this was measured with one or two groups. With twelve, the first run collapsed after a region had returned, and with five restarts at once.
- With four voters, a batch that is late at one of them puts its slot on the slow path. A starved host during an outage is enough.
- A substitute's reports share connections with votes.
- Frames for a peer wait during its dial, so a starting node first receives megabytes that it cannot use. Stale copies count as `late_batches`.
- A part of an answer that alone takes longer than the timeout is requested twice.
