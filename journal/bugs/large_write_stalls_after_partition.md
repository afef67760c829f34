# Large writes stalled after a partition had ended

**Found by** an independent, model-run test of [the fix for large writes](large_write_delays_votes.md), in 3 of 3 runs. After a partition of 15 s, puts of 300 KiB had no result for 12 s.

**Cause.** They use the bulk connection, whose timeout is 30 s. It outlasted the partition with a retransmission timer that had backed off.

**Fix.** It is closed when a dial of the primary connection to that peer fails, about 3.5 s into a partition. A first version closed it
with the primary connection, which [stalled catch-ups](flapping_link_stalls_catch_up.md).

**Cost.** The frames of a catch-up or an import that it holds at that time are lost and sent again.

**Test.** `transport.TestBulkConnectionEndsIfItIsIdleOrThePrimaryOneCannotBeDialed`.
