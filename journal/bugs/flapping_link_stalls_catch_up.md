# Short outages of a slow link stalled a catch-up (open for more frequent outages)

**Found by** an independent, model-run test of [the fix for partitions](large_write_stalls_after_partition.md). A node caught up on three values of 1 MB over links of 1 Mbit/s
with outages of 2.5 s. Two of 6 runs had not ended after 110 and 130 s.

**Causes.** The last three showed in traces of the requests and answers.

| Cause | Fix |
| --- | --- |
| Each outage ended the bulk connection. | It ends only when a dial of the primary connection fails. One of ten runs still exceeded 130 s. |
| A part of 1 MB takes 8 s, and its request times out after at most 5.4 s. Each repetition queued the whole answer again. One node had all three values after 35 s, and then waited 60 s behind their copies. | A bulk connection drops a frame of 16 KiB or more while one with the same length and checksum is queued or unacknowledged (`SIOCOUTQ`). |
| The last part held the end of its request, so its copies for later requests differed. | A full part ends at its last record, and an empty one follows. |
| A replica that heard no peer deleted its fetches. The answers that outlasted the outage then matched none, and were discarded. | It keeps them, and resets their timeouts. |

The pulls of reports were suspected first, but a replica that is not active sends none.

Seconds until the node was ready, on a loaded host. Each row includes the earlier ones. Without outages it took 31 s.

| Version | Links up for 7 s at a time | For 5 s |
| --- | --- | --- |
| Keeps the connection | 43 to 108 in 11 runs, one over 130 | 54 to 94 in 4 runs, two over 130 |
| Drops copies | 43 to 90 in 12 runs | 79 to 117 in 3 runs |
| Ends a full part at its record | 42 to 82 in 20 runs | 49 to 80 in 4 runs, one over 130 |
| Keeps the fetches | 42 to 54 in 16 runs | 42 to 99 in 9 runs, one over 130 |
| Resets their timeouts | 51 to 64 in 12 runs | 50 to 116 in 14 runs, one over 130 |

In the stalled run of the fourth row, the backed-off request was repeated once after each outage, and was probably lost with a failed dial each time.
The reset restores the timeouts that new fetches had, but these runs show no gain from it.

**Still open.** In the stalled run of the last row, no answer arrived for 80 s; then the catch-up continued. The trace does not show whether the requests were lost,
or the bulk connections were in TCP's backoff and their copies therefore dropped. No test reproduces it: the simulator models neither failed dials nor that backoff.
With windows of 20 KiB, these outages and a queue that drops copies, 40 simulated catch-ups all ended within 31 s, and none waited over 4.9 s for records. That points to the transport and not to the fetcher.

**Cost.** The reset added about 5 s to the median with 7 s. A replica holds its fetched answers through an outage, within the window of its fetches. A checksum
collision loses a frame, like any other loss. On other systems than Linux, a frame counts as acknowledged once the kernel has it.

**Tests.** In `transport`, `TestBulkConnectionEndsIfItIsIdleOrThePrimaryOneCannotBeDialed`, `TestBulkFrameIsSentAgainOnlyAfterItsAcknowledgment` and
`TestBulkQueueAcceptsACopyOnlyAfterTheFrameHasExpired`. In `catchup`, `TestFullPartDoesNotDependOnTheEndOfTheRequest`,
`TestAnswersAreAcceptedAfterAllPeersWereSilent` and `TestBackoffEndsWhenAllPeersAreSilent`.
