# A wrong cluster time decides conditions on time

**Fixed.** **Found by** a run of the [promise audit](../promise-audit.md), in one of nine scenarios. All nodes lost power while a minority of wall clocks was wrong, one of them 2.6 s behind.
For about 1.2 s after commits resumed, 98 responses had a commit time up to 2.6 s before their calls, and five snapshot reads reported a staleness that much too low. "Before T" could hold after T.
A model-run design review then found that a lag under 2 s lasted 23 minutes in the clock model, after all clocks were up and correct.

**Cause.** Cluster time must keep running, so it cannot always be right, but conditions trusted it always. It is wrong in these cases:

| Case | Error |
| --- | --- |
| A start that hears a bare majority takes the lowest clock. It also ended its start-up up to 2 s behind, and then corrected 1 ms per second. | Behind |
| One slow oscillator in a bare majority | Behind |
| A suspension of all hosts, or a step of most wall clocks, for up to an hour | Behind |
| It has followed a majority ahead, which was then corrected | Ahead, for good |
| [Restarts during one-way delay](one_way_delay_moves_cluster_time.md), while the wall clocks disagree | Either |

**Fix.** Three clocks of five, of which two may be wrong, cannot give the time, but they bound the median. A node decides a condition on time or a staleness bound only while both bounds are within 250 ms of its cluster time (`clock/wall_check.go`).

- A refused write is still a lookup, so a retry returns its original result. A snapshot read with `MaxStaleness` becomes strict.
- Group 0 cannot tell that its own majority is wrong. The other nodes of a region therefore report their group's median while it contradicts cluster time, in a field of the heartbeat that the previous release leaves 0 and ignores.
- An isolated node keeps its last confirmation while its own wall clock keeps its distance, so it still serves bounded snapshots.
- The start-up ends only within 250 ms of the upper bound, so that lag ends when a majority of correct clocks is up.
- A snapshot read tested the time at its stale slot, so "before T" could hold for a whole partition. It now needs a slot that ends after its arrival.

**What failed.** The first version also refused the requests that announce a shard move, whose conditions refer to slots. Three fixed seeds of the simulator then never ended their move. Requests for system rows are exempt.

A model-run test of the fix then passed a deadline by 2 s, with calls that had waited in their sockets during a suspension of the hosts. Only the network role read the wall clock, and its verdict
reached the coordinator up to 100 ms later. Each step of the coordinator now reads it too, and trusts no view whose distance between the two clocks differs from the current one.

**Not chosen.** Requiring the confirmation only once after a start costs less availability, but misses the slow oscillator and every later step.

**Cost.** These requests are refused while the wrong and the missing clocks of the node's group are a majority, even if cluster time is right. After a step of most clocks by up to 2 s, the refusal lasts 1,000 times the excess over 250 ms.
A node also refuses them for 1.5 s after its own wall clock has stepped forward.

**What no fix can change.** If most wall clocks are wrong together, they confirm a wrong time: two runs that differ only in real time look the same. Commit times and the reported staleness of other requests remain cluster time.

**Tests.** `clock/wall_check_test.go` and `simulation/time_condition_test.go`. The former expected failure required the right time from three clocks, which no rule can give. Its replacement requires that no wrong time is confirmed, and that the lag ends.
