# A quarantined node erased nothing

**Found by.** An independent, model-run test of real processes. A value outlived `erasure_bound_s`, although the node had applied its deletion.

**Cause.** Erasure and retention measure time in applied slots, and the vote log deletes and rotates only in a write. A quarantine stops both.

**Fix.** The node asks its peers for a slot that a majority of every group has durably resolved, and applies an empty batch at the slot before it. It also appends a chunk
that repeats the header and generation of its log. Stored results, records, deferred attempts, log chunks and garbage then expire as on an idle node.

A timer alone would have been unsafe: stored results, records and ballots are needed until others hold their slots, and the node may return when `SCRUB` is deleted.
A store that has skipped slots therefore counts as [discarded](snapshot_without_space.md), by a flag in the same atomic flush, and that argument applies: the majority is strictly
ahead of its slot, so it is not a member. Deleting the whole store was rejected, because its rows are the evidence, and are correct if the majority is wrong. They stay, and a
start still compares the differing row before a snapshot replaces them.

**Cost.** After a sixteenth of the bound (45 hours by default), deleting `SCRUB` leads to a snapshot. With default settings a group that has had writes no longer has the records by then.
A deletion that the node never applied does not reach its rows, so those are [deleted shortly before the bound](erasure_exceptions.md).

**Tests.** `storage.TestStoreWithoutFurtherBatchesErasesValues`, `storage.TestStoreSkipsOnlyResolvedSlotsAndThenNeedsASnapshot`,
`localcluster.TestQuarantinedNodeErasesDeletedValuesAndKeepsItsRows`, `seedtest.TestSeedsThatDiscardStores`. The first replaces an expected failure of the same name,
which demanded erasure from a store without any peer.
