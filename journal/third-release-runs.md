# Runs of the third release

The product code was frozen at 6ce08ad. `docs/performance.md` has the method, and its figures without † are from that commit.

## Commits of the other figures

| figures | commit |
| --- | --- |
| `maintenance`, the last three of seven runs ([all](life-cycle.md#latency)) | 2a01b95, 8c14d82, 0ddd257 |
| `cold_steady`; `larger_than_memory` on a busy host (1.70 to 1.84, three passes) | 6ff1967 |
| `slow_nodes` (three passes, with debug logging), `jitter_pauses`, `overlapping_pauses` (2.46), `first_trades` (1.19), `calm` beside 16 busy loops (1.253) | ea30a80 |
| `exchange` at 1.503 | 0339698 |
| `calm`, `exchange` at 1.557, `slow_nodes` at 2.76, and `hot_overload` twice, with 72, 228, 533, 1,322 and 456 s of CPU wait | a1a55ee |
| `cold_data` at 2.20, and the store at 4 and 40 GB | 0adec01 |
| `returns`, `cold_data` at 1.44, `skewed_data`, `larger_than_memory` (1.46), `slow_nodes` at 3.78 with 543 s of CPU wait; etcd | 58c1ebb |
| `capacity` and `fee_account`, neither verified | a070201 |

## Sixty servers

| commit | scenario | result |
| --- | --- | --- |
| 0ddd257 | `mission_faults` | 2.78, and then a [collapse](substitution-storm.md) at the region's return and in the rolling restart; 103,000 trades/s completed. |
| 6ce08ad | `mission_faults` | 2.75, 2.75 and 3.05. Outside the lost region's outage, eight seconds hold 98% of the late trades. Their cause was not traced. The lost region had late or failed trades for 11 s after its start. |
| 6ce08ad | `mission` | 1.73. All 123 late trades had been stamped again. |
| 6ce08ad | `mission_cold`, shortened to 90 s | No result: the machine time ended before a report was read. At 18% of the loading, the first of ten load machines wrote 35 to 51 MB/s. |

Ten servers did not predict sixty. `returns` passed there on the commit that collapsed with twelve groups, and loading had only been measured with one group.

## Ten servers

`returns` ran three times on one set of machines, while both sets of 60 ran too. The second run's miss was not traced.

## Simulator

Two of the 100,000 seeds from 20000000 made no progress within 30 s on 6ce08ad: 20016265 and 20058525. None violated a safety check.
Both finish with a timeout of 600 s. Neither remedy is on main; with both, 1,363 seeds passed.

| seed | cause | remedy |
| --- | --- | --- |
| 20016265 | The monotonic clocks of two of three replicas stepped. One voted 96 s ahead and lost its disk, and a peer relayed that vote to a restarted replica. `adoptVotes` takes the rebuild's target from `timeline.getEnd()`, which included the vote although it was not adopted. The replica voted, but stayed `rebuilding` for as long as the step. | Take the highest adopted or decided slot as the target. That changes a durability rule, so it needs a full run of seeds. |
| 20058525 | Three monotonic steps of one node, each under the 2 s that are detected, left cluster time 2.38 s ahead while replicas restarted. The probe's IDs come from true time, and that seed's request window is 2 s, where a server's is at least 5 s. | Renew an expired probe ID from cluster time. |

In both, a base clock that had not settled kept a detected step and advertised it, since `deriveGroupOffset` corrects only settled clocks. Cluster time did not follow it.

## One host

Four of ten runs of 6ce08ad failed, all with every invariant: `exchange` (2.03; 3 s of CPU wait), `skewed_data` (2.77; 1 s), the second `cold_data` (∞; 90 s)
and `pauses` (∞; 13 s). Earlier builds gave 1.503 and 1.557 for `exchange`, and 1.51 for `skewed_data`, on other hosts. A regression after 58c1ebb
is possible; contention for the host's disk was not measured.
