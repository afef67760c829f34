# Large writes are slow after a short outage of a link (open)

**Found by** an independent, model-run test of [the fix for partitions](large_write_stalls_after_partition.md). With a round trip of 180 ms, a put of 300 KiB took 9.4 to 9.7 s after each of
6 outages of 3 s, and 1.1 s on 6c2f984. It comes from [sending such writes on the bulk connection](large_write_delays_votes.md).

**Cause.** That connection outlasts an outage of under about 4 s, with a small congestion window. Each attempt is late, and the next queues behind it, with
a margin that ignores the measured transfer time. The peers also request each attempt that they lack: one trace had 6 attempts and 6 answers to such requests.

**What was tried.** Closing the connection earlier [stalled catch-ups](flapping_link_stalls_catch_up.md), and missed outages of 1.5 s.

| Change | Seconds for the put after an outage of 3 s | Kept |
| --- | --- | --- |
| None | 9.4 to 9.9 in 12 outages | |
| The transport drops a copy of a frame in flight | 6.4 to 6.6 in 3, 9.6 or 9.7 in 6 | yes |
| A large batch for one hop also omits its `Forward`, so that an answer is such a copy | 6.2 to 6.6 in 11, 9.6 in one | yes |
| Both, and no second ordinary attempt | 5.5, 8.1, 8.2 | no |
| Both, and a third connection for large ordinary attempts | 1.9, 1.9, 2.1 | no |

The third connection helps only if the bulk one was idle during the outage. With consecutive puts for 40 s and two outages of 3 s or of 1.5 s, it committed 11 and 9,
and three puts failed. Without it, 23 and 25 committed and none failed; 83e5266 committed 58 and 56, and two failed. Each is one run.
Stamping again only after the earlier attempt has arrived, with its transfer time as the margin, was not tried.

**Why the route stays.** The old bug stopped small writes too, and needed no outage. One client sent puts of 1,000 KiB and another small puts, for 40 s over links of
10 Mbit/s. The totals of four runs each:

| Version | Small puts committed | Failed | Large puts committed | Failed |
| --- | --- | --- | --- | --- |
| 83e5266 | 10 | 45 | 3 | 25 |
| With the bulk route, and copies dropped | 140 | 1 | 27 | 5 |

Those five reached their timeout of 10 s, so a slow link alone can show this bug.

**Tests.** `simulation.TestLargeWriteIsSentAtMostTwiceThroughASmallWindow` is expected to fail. The simulator has no congestion control and drops no copies; the test sets the window.
`network.TestLargeBatchHasTheSameFrameInItsBroadcastAndInARetransmission` covers the omitted `Forward`.
