# Split votes

## Problem

With one replica absent, a batch that is late at two of the other four gets 2 YES and 2 NO. The fifth vote might be YES, so everyone confirmed UNSURE and voted again.
By link delays alone that takes up to 2.53 round trips, and 3.30 with three voters. Every conflicting attempt waits for it, so one such batch on a hot account breaks the contract.

`TestSplitVoteOfFourReplicasKeepsLatency` and its sibling force the split: one batch reaches the chosen replicas 15 ms after the end of its slot, and calls for the
same account follow from every region. Their first version measured 1.22 and passed, because batches travel inside `Forward` and it delayed none. It now requires that it did.

## Options

| Option | Verdict |
| --- | --- |
| A fast quorum of 3 among 4 | If two YES voters lose their disks, 1 YES and 1 NO remain. It weakens the fault model. |
| Decide OUT from four UNSURE confirms | The states IN, UNSURE, UNSURE then fit both decisions. Any rule needs the voters to say beforehand whose vote they omit. |
| Voters restrict their reservations, so that the absent replica must vote NO | An earlier prototype, never measured: its output equalled the base's even in bytes, although its announcements are larger, so the base probably ran twice. Read again, it has three faults. It takes effect a second after the failure. The replica votes NO for a second after its return. And it also empties adopted votes, which may have to repeat a decision. |
| **A vote names the absent replicas** | Chosen. It needs no state, no message and no change of membership. |
| The same, but the absent replicas count as YES | Not built; see below. |

## The rule and why it is safe

A first vote that lists a batch also names the peers whose ballots are overdue by a round trip and 30 ms, if they are a minority. A set of YES votes is **compatible** if none names the sender of another.

- IN needs a compatible majority of YES. The fast path needs one among its four YES.
- OUT needs one NO, and votes that leave no compatible majority of YES, whatever the unheard replicas vote and name.

A replica casts one first vote per slot and generation, whichever process and disk it has; membership ensures that, and the names are part of that vote. So whether a compatible majority
exists is a fact about five fixed votes. IN and a fast YES prove it, and OUT refutes it. That exclusion is all that later phases and the exchange of states take from a confirm, and neither reads the names.
IN still needs three logs with the batch. The first votes of a generation that repeats an inclusion are all YES, and cannot yield OUT without a NO. A clock only chooses the names, and any names are safe.

`TestExhaustiveAbsentRegions` checks those statements for all votes, names and heard subsets, and detects seven planted bugs. The fixed seeds must reach `split_votes_excluded`; 3,000 ordinary seeds reached it 247,171 times, and 3,000 replacement seeds 1,158 times.

A vote without names has the old encoding, and costs one comparison per ID. A replica that returns is named until its first current ballot arrives, and the majority that worked without it still does.
If that majority loses a member in the same moment, those slots take a second phase.

## Independent check

The rule (b60b644) was withdrawn (5a42b34) until an independent, model-run test had tried to break it. That found no violation, and one gap: `TestExhaustiveConsensus` never reached an OUT beside three or four YES,
which only names make possible. A next vote or a new generation that let three YES override an OUT would have passed both checkers.
`TestExhaustiveConsensusWithAbsentRegions` detects both. Through three phases it has 3,110,070 states and no violation; the default run has two phases.

## Results

Simulated round trips; the highest over all coordinators, and over every absent region or pair of regions. One seed.

| Voters | Calls | Before | Names alone | And a restamp after one notice |
| --- | --- | --- | --- | --- |
| 4, split 2:2 | behind the batch | 2.44 | 1.70 | 1.70 |
| | in the batch | 2.55 | 2.55 | 2.55 |
| 3, late at one | behind the batch | 3.08 | 1.85 | 1.84 |
| | in the batch | 3.10 | 3.80 | 3.23 |
| 3, late at two | behind the batch | 3.06 | 1.85 | 1.85 |
| | in the batch | 3.16 | 3.79 | 3.23 |

With three voters, 2 YES and 1 NO used to end as IN. They now end as OUT, so a notice says when its sender's NO suffices, and the coordinator then stamps again at once.
The calls in such a batch are still up to 0.37 slower than before, depending on the absent pair. They are the calls of one coordinator in 4 ms, while those behind them are 200 ms of a hot account's.

## The calls in the batch

A late notice leaves only when the batch arrives, so it bounds nothing. The NO vote leaves at the end of the slot, however late the batch is. So the replica in the coordinator's region now sends a notice as soon as
the votes rule the batch out, before any confirm. The call then takes one round trip and one further attempt, by construction. Consensus is unchanged, and a second attempt is harmless.

That attempt used to add its own margin to those for the absent node and for the lateness, 47 ms in all. While a node is absent it now takes the largest.

| Voters | Before | Notice from the votes | And one margin |
| --- | --- | --- | --- |
| 4, 15 ms late at two | 2.55 | 2.53 | 2.47 |
| 3, 15 ms late at one or two | 3.23 | 3.11 | 3.03 |

With four voters a batch that is 300 ms late takes no longer. A coordinator whose own region lacks the replica still waits for two late notices.

## What remains

**With three voters, the calls in the late batch miss the contract.** No coordinator can learn of a delay on a link in under a round trip, and the second attempt takes up to 2.03.

The dual rule would include them: OUT needs a compatible majority of NO, and a tie is IN. But a confirm would have to log the batch, empty votes would need names, an unlisted ID could be UNSURE, and the next vote would have to
ignore an IN whose only holders have failed. And a batch that is lost or very late would delay everything behind it by the hop that fetches it, so that rule bounds nothing.

A pause shorter than about 130 ms is never named, nor are the first slots of a longer one.
