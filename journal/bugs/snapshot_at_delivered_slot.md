# A bare majority stalled if its third member needed a snapshot of the slot that it had delivered

**Found by** seed 8040002421 of the model-run [release checks](../release-checks.md), as one of 50,000. Three of a group's five replicas were connected, and nothing committed for 30 s.

**Cause.** One of them had applied slot 2,737 and did not vote, and its peers had deleted the records after that. Its execution had been delivered slot 8,561, which was also
the last that both peers had applied. `Fetcher.requestSnapshot` accepted only a source beyond the delivered slot, and no peer could advance without this replica's vote.

**Fix.** A stalled replica of a blocked group also accepts a source at exactly its delivered slot, if that is above its applied slot. The rule only decides when a copy starts;
`InstallSnapshot` still requires a copy above the applied slot, and not behind in its resolved slot. After the transfer the replica has applied the source's slot, so the rule does not request that slot again.

Without the condition on the group, the rule also applied by coincidence to a group with a quorum: in the mechanism test "hold for a snapshot" the copy started
early, with one source instead of two.

On a server, a group without a quorum reaches no common cut. After `cutTimeout`, 10 s, one source serves its current state, and the snapshot is unverified.
That follows from the source and `storage.TestSnapshotComesFromOneSourceIfNoneCanCut`; the stall was not reproduced with real processes.

**Tests.** `catchup.TestStalledReplicaRequestsASnapshotOfItsDeliveredSlot`, and `seedtest.TestBareMajorityCommitsIfItsThirdMemberNeedsASnapshotOfItsDeliveredSlot`, which replays the seed.
