# Overload

## Problem

The first run at 50,000 trades/s on 15 four-core virtual machines collapsed: 9,147 trades/s completed and 357,000 outcomes
were unknown, although the nodes could do about three times that. One node's counters showed why. Of 327,000 attempts, 154,000
were late, 86,000 were duplicates from retries and 171,000 were shared with the evaluator; half its own attempts had their
results pulled from all five regions. Loop iterations took up to 256 ms. Every mechanism that hides one slow node adds work, and
when all nodes are slow that work keeps them slow.

## What was tried

Single runs on those machines, 50,000 trades/s offered.

| Step | Completed per second | Unknown outcomes |
| --- | --- | --- |
| Window of calls in flight, shrinking by an eighth while most answers are slow | 9,147 | 356,708 |
| Bounded execution per flush, budgets for pulls, sharing only for real chains, health relative to the node's own progress, window by Little's law, and a memory budget of 1.5 GiB instead of 6 | 26,452 | 0 |
| Attempts kept encoded until delivery, the tick-driven loop and a huge-page heap (`cpu.md`) | 38,090 | 0 |

The changes of the second row were made together, so their separate gains are unknown. The smaller budget mattered because
the first touch of a page costs 14 µs on those machines, and a large heap limit keeps touching new pages.

## Wrong guesses

- **Latency alone as the congestion signal.** With two replicas down, commits take 2 round trips, the window fell to its
  minimum, and `faults.toml` refused 0.9% of a region's trades at an eighth of capacity. The window now shrinks at about 1.8 round trips only while a
  majority of some group is short of CPU, and otherwise at twice that.
- **Growing the window when there were no samples.** A cluster too slow to answer looked healthy.
- **Judging a peer by its lag behind cluster time.** Under overload every peer looked failed, so every report was pulled from
  five regions.

## Result

In `overload.toml` (250,000 trades/s for 4 s, about four times capacity) the cluster completed about 65,000 trades/s during the
burst, which is more than the highest steady load that we ran, refused the rest, left no outcome unknown and met the check 3 s later. Admitted
trades do not keep their latency during the burst: the slowest took 4.8 round trips.

## Windows per resource

One window per coordinator refused bursts that fit the contract, and refused everything when one partition was the limit. There is now one per
group, and one per partition that most replicas report as overdue. Each is large until its resource is congested, and then follows Little's law.
In the simulator, by mutation, the slowest admitted trade takes 2.80 round trips instead of 19.8 with an overloaded group, and 3.03 instead of 24.2
with an overloaded partition, while requests for the other resources get no refusal.

What failed on 60 machines:

- **Lag as the only signal of a group.** A replica queues slots on time even while their attempts are blocked, so its lag stayed low while the
  backlog spread from the hot partitions to cold ones and reached 4 s. A group now also counts as congested when one in 16 overdue attempts waits in
  a cold queue.
- **Hedges in a backlog.** Every overdue call was hedged, 89,000 in one second, into the same queues. A congested group refuses them.
- **The slow path as congestion.** With two replicas of a group down, decisions take longer and no smaller window helps. That delay is excused.
- **A stall as congestion.** When two replicas restart, their group decides nothing for 330 ms. At 8,000 trades/s the windows then fell below the calls
  in flight, and `faults.toml` lost 549 trades to refusals. Up to 500 ms of lag are now excused while a group's frontier stands still.
- **A burst window per coordinator.** 8,192 calls per group at each of 15 coordinators was three seconds of work, all admitted before any saw the
  congestion. In `hot_overload.toml` it all timed out, nothing completed for 8 s, and recovery took 12 s. The coordinators in use now divide one
  allowance: 48,000 trades/s completed during the burst, and no trade was late from 2 s after it (one run).
- **Deferral under load.** Attempts that wait for an unavailable group are deferred to the store, and a full backlog triggered that too. After a burst to
  700,000 trades/s, 2.4 million were deferred, their reports were pulled from records, and the backlog drained at 80,000 attempts a second.
  Deferral now needs the oldest slot to stand still for 400 ms. That alone still did not recover in 25 s.
- **Frames kept alive by one message.** A lagging replica held its batches and reports as slices of their frames, which carry every group's traffic, so
  its heap reached the limit and it lagged more. It now copies them. With that, and the revert of 3ef2783 (`roles.md`), p99.99 was 1.78 from 3 s
  after the same burst, in one run. `real-machines.md` has the runs.
- **A window per blocked partition.** Thousands of them made the feedback itself the largest cost. Blocked partitions are looked up instead.

## Queueing alone

On ten machines with data larger than memory, one replica lagged by 0.3 to 2 s. Trades of its region waited 270 ms for it, and some were
refused. In the simulator, one slow disk among fast ones did nothing of the kind (1.57, no refusal). It took other disks that were busy, as they
are with such data: with two slow disks and three of 15 ms, 26 of 6,000 calls were refused, and 333 with hot accounts.

The one lag began at the time at which a slot *should* have been decided, so late decisions counted as a queue. Admission had an excuse
for each known cause of those, the slow path and a stall, and none for slow syncs. The health estimate tripled the same lag, so 80 ms of late
decisions hid a queue of 270 ms on one replica.

| step | refused, with hot accounts |
| --- | --- |
| A queue delay that starts at the delivery, for admission and health; the rest of the lag is measured and replaces the excuses | 5 to 8 calls, in 2 of 9 seeds |
| A new window's rate from its one interval, not two | the same; reverted |
| A partition's delay must show in two samples | none in 9 seeds; 4 calls in 1 of 8 seeds with two slow disks among fast ones |
| The wait for an undecided batch of a delivered slot counts as decision lag too | none in 8 seeds of each |

Queue delay cannot be the only signal: a saturated vote log or link shows only as late decisions. A lag of 400 ms beyond the threshold therefore
still counts. The rule for a replica that has just started and has heard few peers also remains.

At first the decision lag also widened a congested window, up to twofold, and an overload delays decisions too. That is removed, on weak evidence.
On a host that was itself starved, `hot_overload.toml` failed every run, also before its burst, and left 57,000 and 40,000 outcomes unknown with
the widening and 7,700 without. A fifth of that scenario on 8 cores left 8,000 to 17,000 unknown with it, and 2,000 to 11,000 on 236bde6;
they met the limit after the burst in 1 and 2 of 3 runs.

Reads had a fault of their own. A pull went to all regions, and one that had skipped the read answered first, with "excluded". Now only result
regions are asked. A read whose result regions all slow down at once still needs a second attempt, and takes up to 4.6 round trips.
