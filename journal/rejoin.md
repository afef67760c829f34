# Rejoin without a stop

## Problem

Every start began a generation, and the group cast no ballot until it had exchanged states. In the simulator, with five regions and one group, the longest
wait from the end of a slot to its delivery is 118 ms while a replica is down. Its return raised that to 275 to 291 ms, and the worst ratio to 2.2. A
replaced process that kept running restarted the exchange again and again: 3.47.

A new process is dangerous only in slots in which an earlier one may have voted. It needs a bound on those that holds whatever the clocks, the disk and
the earlier process do.

## Options

| option | verdict |
| --- | --- |
| A generation that begins at a future slot, as first proposed | Every replica must learn of that slot in time, and two generations are live at once. Neither is needed: if two processes never vote in the same slot, they can be one voter of the same generation. |
| Receivers discard the ballots of a superseded incarnation | No window and no wait; the bound is simply the slot that three peers had closed. Rejected on paper, see below. |
| **Reservations** | Chosen. A process votes only in slots that a majority has reserved, so an earlier process never casts a ballot beyond the fence. |

The second option is safe within a generation. But the old process may still log a vote beyond the bound, which nobody counts, while the new one votes the
opposite. If the old disk later returns, its state contradicts a ballot of a fast quorum: four YES become two against two among four states, and the
exchange decides NO. An old disk used to lack ballots; now it could lie. Tagging each ballot with the incarnations that its sender knew repaired that case,
and failed again with three restarts of one replica and one of another. Reservations give an invariant that can be checked apart from consensus.

Their price is that votes depend on announcements. Slots are reserved 1 s ahead, which leaves about 800 ms of slack on the longest link, and a rejoin takes at least that second.

## Details that the argument lacked

- **Reservations need not be logged,** but the incarnations that a replica knows must be. A majority must also never mix a message of an earlier
  incarnation with one whose sender knew the later. The checker finds a violation without either rule, each with two overlapping restarts.
- **The fence is waited out.** The replica does not abstain from some open slots while it votes in others. It becomes trusted when they are decided,
  and then takes its first votes from a voting peer, as any replica does that missed a generation.
- **Voters relay** their horizon and their acknowledgements. Otherwise a replica that reaches the group through one peer could not vote.
- **The learner decides when the exchange is needed:** it hears too few voters, or hears peers that decide nothing for 1 s. A timeout on its own
  rejoin would have stopped a healthy group whenever the learner's connections were slow.
- The vote log needed no new encoding. Each chunk already named the generation twice; its header now holds the incarnations.

`countPreviousBallot`, which softened the old stop, is deleted.

## Checking

The first checker searched interleavings, with dominance and symmetry. Three replicas, one restart and one generation gave 246,000 states; two restarts, or
five replicas with one, did not finish in the 20 s that it was given.

The second enumerates only the order in which each process learns of incarnations, generations and the reservation, and for each such schedule computes all
that the processes can do, ignoring causality. That includes every real execution, and the same case has 24 schedules. It drives the real `membership` type; the
few lines of `Replica` that cast and adopt ballots are mirrored in it, and the simulator checks those. Each restart is on the same disk, as after a snapshot,
on an empty disk or on an old one, and in the last two cases the earlier process keeps running.

| replicas | restarts of each | new generations | schedules |
| --- | --- | --- | --- |
| 3 | 1, 1, 1 | 0 | 175,616 |
| 3 | 2, 2 | 0 | 349,920 |
| 3 | 2, 1 | 1 | 1,587,617 |
| 3 | 1, 1 | 2 | 151,910 |
| 3 | 3 | 2 | 153,026 |
| 5 | 2, 1 | 0 | 207,480 |
| 5 | 1, 1 | 1 | 602,532 |
| 5 | 3 | 1 | 204,092 |
| 5 | 2 | 2 | 52,430 |

None has a violation, and the longest took 9 minutes. Three replicas that each restart once, with one generation, had not finished after 25 minutes.
The checker detects all 15 planted bugs.

## Result

The longest wait for votes through a crash and a return is now that of the outage itself, 117 to 119 ms, with any disk and with a second process. The worst ratio
over both is 1.55 to 1.66.
