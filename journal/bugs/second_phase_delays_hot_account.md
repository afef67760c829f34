# A vote that needs a second phase makes the calls behind it miss the contract (open)

**Found by** a run [on 110 servers](../full-size.md#what-stands-in-the-way). One slot needed a second phase, the hot accounts waited about 250 ms for it, and p99.99 was 2.94.

**Cause.** A batch that is late at two of five replicas gets 2 YES and 2 NO. If the fifth has just paused, the votes do not yet [name it as absent](../split-votes.md), so all confirm UNSURE and vote again.
Every later attempt on the batch's keys waits for that. The run did not record which replicas were late; this is the interleaving with which the simulator shows the same.

**Why it is open.** [The other rules for a split](../split-votes.md#options) weaken the fault model or bound nothing. Naming a replica sooner would name healthy ones after each stall.
Reports that do not wait for an undecided predecessor would remove the wait, and were not built.

**Test.** `simulation.TestSecondPhaseOfAVoteKeepsTheContractOfAHotAccount` is expected to fail, with 2.67 to 2.81 round trips in eleven seeds. It counts only the cases with a second phase, and requires under 2.0 without the pause.
With the jitter of a quiet link, the same calls take at most 2.55.
