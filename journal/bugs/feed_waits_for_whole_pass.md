# At an undecided difference the feed waits for a whole pass (open)

**Found by** the review of [the confirmation of changes](archive_keeps_contradicted_value.md).

**Symptom.** Replicas execute a write differently, and no independent majority decides. The feed and the archive stop there until the operator has written the correct values and a whole background pass has agreed.
If that exceeds the retention, tokens expire and the archive has a gap.

**Cause.** Digests do not name keys, so only a pass shows that the stores are equal again.

**Test.** `scrub.TestDisputeAboutEffectsEndsBeforeAWholePass`, expected to fail.

**After the pass.** A model-run test of the comparison of records found two further waits. With one replica down, a watch delivered nothing for over 80 s (2 of 2), because the two others may agree only by a copy;
`feed.TestFeedDeliversNoUndecidedSlotThatItCannotCompare` requires that wait. With all replicas up, it resumed 60 s after the difference, which was 41 s after the dispute's end (4 of 4).
The detector's retention of a minute is the likely cause, but is not confirmed. The comparison stays, since the feed delivered a wrong write without it.

**What was tried.** That pass runs [at the rate of snapshots](unverified_snapshot_copies_wrong_row.md): by calculation 4.6 hours per TB instead of 3 days. It still takes 4 minutes with 4,000 shards.
The feed could [compare the replicas' records](feed_delivers_undecided_write.md) at once, but would then end every watch at a difference that a returning replica may still decide.
