# A rebuild copied only from the peers that were heard first

**Found by.** An independent, model-run test of the core.

**Symptom.** With four healthy peers at 70 to 190 ms, an empty replacement often copied from one to three, which took up to 25 s instead of 10 s.

**Cause.** The sources of a transfer are fixed by its request, which did not wait for the peers that were still connecting.

**Fix and cost.** Those of [the snapshot despite retained records](snapshot_despite_retained_records.md).

**Test.** `catchup.TestSnapshotIsRequestedAsSoonAsEveryPeerIsASource`. On servers, 3 of 11 rebuilds omitted a peer before the fix, and 0 of 17 after it.
