# Messages over 256 KiB waited behind slow uploads and a failed group (partly open)

**Found by** variations of [the slow upload](slow_upload_blocks_stream.md) and [the outage](outage_large_message_pool.md) with puts of
about 1 MB and a `timeoutMs` of 1,000.

| Beside the put | Before | After |
| --- | --- | --- |
| 14 puts of 1 MB to a failed group | `OVERLOADED` after 25.9 s | committed in under 0.1 s |
| One upload of 4 MB at 300 KB/s | `OVERLOADED` after 12.5 s; 63 of 80 small adds behind a large put took over 2 s | committed in 0.04 s; slowest add 0.03 s |
| Ten such uploads | `OVERLOADED` after 47 s; 55 of 80 | committed in 0.84 s; slowest add 0.42 s |

Each figure is one run on a loaded host.

**Cause.** A holder of the pool could keep it for as long as its client or its group liked, and nothing bounded the wait for it. The first
fix gave smaller messages a pool of their own, which only moved the size at which that shows.

**Fix.**

- An upload that takes over 250 ms moves to a pool for slow uploads. If that is full while another message waits, the slow one is refused.
- A JSON body over 256 KiB reserves its two further copies only while it is parsed, not for its whole upload.
- While a call waits for any pool, the coordinator ends blocked calls, largest first. Ending all of them at once also worked, but took their
  results from calls that could have outlasted a short outage. A quota per group would have cut the throughput of a healthy one.
- The wait for the pool of calls ends with the call's timeout, and that for a message after 1 s. A stream's refused message is skimmed for its
  tags, so the stream continues. Bulk calls keep their own pools full by design, and have no such bound.
- gRPC buffered up to 8 MiB outside any pool for each call of a method that commits nothing. The limit for those is now 64 KiB.

**Cost.** A burst of large messages that needs over 1 s to get in sees retryable refusals where it used to wait. Some 140 can wait, not 160.

**Still open.** `timeoutMs` is the last field of a request, and may be anywhere in JSON, so it is unknown while the message is held back. A
timeout under 1 s can thus be exceeded when healthy calls fill the pool. Reading ahead into further memory only moves the load at which that
begins, and refusing at once would fail every burst over 11 MiB. Both together would close it, at the price of the limit on waiting
messages: their pool of 19 MiB holds the windows of 140, but only 19 whole messages of 1 MiB. `TestLargeRequestsWaitForMemory` requires that
27 of those wait in a pool of 7 MiB. Keeping both promises needs the timeout ahead of the message, which is a change of the public protocol.

No node can do without that. Take two messages that differ only in their last field, with timeouts of 1 ms and 10 s, and no memory for either.
The first must be refused at once, and the second must wait. They look the same until the node has read all of one, and with no room to store
it, that discards it. Temporary files would be such room. They were rejected: they would share the disk with the vote log's syncs in an overload,
end the flow control of a stream, and leave the same choice on a full disk. The wait does count toward the timeout, so a late refusal has no effect.

**Tests.** `TestSlowUploadsLeaveTheirMemoryToOthers`, `TestLargeWritesToAFailedGroupLeaveMemoryForOthers`, `TestMessageIsRefusedAfterItsMaximumWait`,
`TestStreamContinuesAfterARefusedMessage`, `TestCallThatTimesOutWhileItWaitsForMemoryIsNotSubmitted`, `TestMethodsThatCommitNothingRefuseLargeMessages`.
`TestWaitForMessageMemoryCountsTowardTimeout` shows the open part as an expected failure.
