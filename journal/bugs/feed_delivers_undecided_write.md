# At an undecided difference the feed waits for a whole pass, and then delivers either side's write (open)

**Found by** the review of [the confirmation of changes](archive_keeps_contradicted_value.md).

**Symptom.** Replicas execute a write differently, and no independent majority decides. The feed and the archive stop there until the operator has written the correct values and a whole background pass has agreed.
If that exceeds the retention, tokens expire and the archive has a gap. Otherwise a consumer gets the write of the replica that it reads, and later the correction.

**Cause.** Digests do not name keys, so only a pass shows that the stores are equal again. It says nothing about the records, which still differ.

**Partial fix.** That pass now runs [at the rate of snapshots](unverified_snapshot_copies_wrong_row.md): by calculation 4.6 hours per TB instead of 3 days. It still takes 4 minutes with 4,000 shards, and records can expire by size sooner.

**Why the rest stays.** No replica knows which write was correct. Omitting it would hide a write that clients have seen, and ending every token before it would turn each dispute into a gap of the archive.
A flag on the transaction would be honest, but changes the API, and needs a durable list of the disputed windows.

**Tests.** `scrub.TestDisputeAboutEffectsEndsBeforeAWholePass` and `divergence.TestDisputedWriteIsNeverConfirmed`, both expected to fail.
