# Large writes are slow after a short outage of a link (open)

**Found by** an independent, model-run test of [the fix for partitions](bug-large_write_stalls_after_partition.md). With a round trip of 180 ms, a put of 300 KiB took 9.4 to 9.7 s after each of
6 outages of 3 s, and 1.1 s on 6c2f984. It comes from [sending such writes on the bulk connection](bug-large_write_delays_votes.md).

**Cause.** That connection outlasts an outage of under about 4 s, with a small congestion window. The write is late, and is sent again behind its earlier copies: the socket held over 2 MB for two puts.

**What was tried.** Closing the connection earlier [stalled catch-ups](bug-flapping_link_stalls_catch_up.md), and missed outages of 1.5 s. Sending no copy while an earlier one is queued is not tried yet.

**Test.** `simulation.TestLargeWriteIsSentAtMostTwiceThroughASmallWindow` is expected to fail, with 10 copies. The simulator has no congestion control, so the test sets the window.
