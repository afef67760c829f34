# A restarted replica stayed `rebuilding` for as long as a clock step

**Found by** simulator seed 20016265 on 6ce08ad.

**Symptom.** After monotonic steps at two of three replicas, one voted 96 s ahead and lost its disk. A peer relayed that vote to a restarted
replica, which voted but stayed `rebuilding` for 96 s.

**Cause.** The target of a rebuild after an exchange of states was the end of the timeline, which any received ballot extends. No state held this
vote, so nobody adopted it, and only the passing of time closed its slot.

**Fix.** The target is the highest slot that is decided or has an adopted vote (`findLastAdoptedSlot`).

**Why that is safe.** The target must bound the slots in which a lost ballot of this replica counts toward a decision.

1. The generation names the new incarnation, so every lost ballot is from an older generation. A replica that rejoins without a generation has its fence
   as the target, which is unchanged.
2. The members of the exchange include a majority with no lost write. Any quorum of an older generation includes one of those, which cast its ballot
   before it sent its state, and casts none in that generation afterwards. That holds also for a quorum that delayed messages complete later.
3. A state lists each such ballot, or the decision that replaced it, above a slot that the receiver has decided. A member that already votes stands for
   a whole quorum: it has adopted a vote in, or decided, every such slot.
4. `castAdoptedVotes` closes every undecided slot in which a member has a ballot, or fails. So each of those slots is at most `closed`, or is decided.

The old target exceeded the new one only through messages that are not the members' states. The network may lose those, and the old code then computed
the new target, so its safety never depended on them. The other half of the target, the resolved slot, is unchanged.

**Tests.** `ordering.TestRebuildDoesNotWaitForAFutureVoteThatNoStateHolds` times out without the fix. `TestRebuildLastsUntilTheAdoptedSlotsAreApplied`
fails if the target omits the adopted slots, and `TestRebuildLastsUntilADecidedSlotAboveTheAdoptedOnesIsApplied` if it omits the decided ones.
On 6ce08ad, the seed passes with this change alone. With it, the 10,000 seeds from 30000000 passed, and every planted bug was still detected.
