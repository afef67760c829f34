# A bare majority stalls if its third member needs a snapshot of the slot that it has delivered (open)

**Found by** seed 8040002421 of the model-run [release checks](../release-checks.md), as one of 50,000. Three of a group's five replicas were connected, and nothing committed for 30 s.

**Cause.** One of them had applied slot 2,737 and did not vote, and its peers had deleted the records after that. Its execution had been delivered slot 8,561, which was also
the last that both peers had applied. `Fetcher.requestSnapshot` accepts only a source that is beyond the delivered slot, and no peer can advance without this replica's vote.
The return of a fourth replica should end the stall; that was not run.

**Option.** Let a stalled replica accept a source at exactly its delivered slot, if that is above its applied slot. With that rule from the start of the stall on, the replica
copied a store within 3 s, and the seed passed. It was found too late to test against other seeds.

**Test.** `seedtest.TestBareMajorityCommitsIfItsThirdMemberNeedsASnapshotOfItsDeliveredSlot` is expected to fail. It replays the seed, so any change of the protocol can hide the bug from it.
