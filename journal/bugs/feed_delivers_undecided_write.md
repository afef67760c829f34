# After an undecided difference the feed delivered either side's write

**Found by** the review of [the confirmation of changes](archive_keeps_contradicted_value.md).

**Symptom.** Three real processes had the balances 100, 900 and 500, and a client added 1. Once the operator had written the correct value and a background pass had agreed, a consumer got 901, and then the correction.

**Cause.** A pass shows that the stores are equal again. It says nothing about the records, which still differ.

**Fix.** A replica stores the slots from the dispute's first until two minutes into the pass that has ended it. The reader of a page in that range compares its users' writes with those of every other replica, and stops before the first slot that differs.
The watch then ends with `TOKEN_EXPIRED`, a message that names the cause, and the token after that slot. The archive gets a gap. In the same run the consumer got the write before, that error, and from its token the correction.

| Option | Outcome |
| --- | --- |
| Omit the write | Rejected: it would hide a write that clients have seen. |
| End every token in the range | Used only before version 6, whose pages cannot carry the mark. It takes hours of undisputed writes from a consumer, also after a dispute about a read. |
| A flag on the transaction | Rejected: a consumer that does not know it would still take the wrong value. |

**Cost.** A consumer that continues loses the transactions of all groups in that slot of 2 ms. In the range, each page takes a connection and a round trip to the farthest region, and the feed waits for a replica that is down.
If one no longer has those records, the token expires. The comparison's throughput was not measured.

**Limits.** A write that [all replicas have copied](wrong_write_is_copied_by_every_replica.md) is equal everywhere, and is delivered. By the code, so is one that a replica has copied without learning of the dispute, which it does only from digests and at its start.
Both belong to [the difference that no majority decides](undecided_difference_keeps_serving.md). The [wait for the pass](feed_waits_for_whole_pass.md) remains.

**Tests.** `feed.TestFeedRefusesOnlyTheSlotInWhichReplicasDiffer`, `feed.TestFeedDeliversNoUndecidedSlotThatItCannotCompare`, `scrub.TestOnlyADisputeThatNoMajorityEndsLeavesUndecidedSlots`.

The expected failure in `divergence/dispute_test.go` required that the detector never confirm the disputed slot. The fix inverted it: `TestDisputedWriteIsConfirmedOnlyAfterItsDispute` requires the confirmation once the dispute has ended,
because the feed's readers now refuse the write instead. That test therefore does not show the fix.

No test covers `feedBackend.GetUndecidedSlots` in `server/backend.go`, which passes the scrubber's range to the feed: the feed's tests use a mock backend. Only the runs on real processes have exercised it.
