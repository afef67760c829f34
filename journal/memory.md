# Memory, large reads and a disk that is the limit

All figures are single runs on a 32-core machine that other work kept at a load of 50 to 180. Sizes repeat well there; times do not.

## Problem

A request of a few bytes can read 8 MiB, so neither its size nor the number of calls bounds the memory of its execution. With a
budget of 1,024 MiB, 100 writes that each read 7 MiB (`TestWritesOfLargeReadsStayWithinMemoryBudget`) took a node to 1,324 MiB with
conditions and to 2,692 MiB with moves, and 400 reads of 3 MiB did not all finish in two minutes.

## Where the memory was

| Live heap | Cause | Change |
| --- | --- | --- |
| 672 MiB | A pull or a catch-up read all deferred attempts of a slot. | A pull names its keys. Both reads have a byte limit. |
| 309 MiB | A deferred slot kept the reports of its resolved attempts until the last one resolved. | They are dropped; a pull reads the store. |
| 128 MiB | A pull was answered with every report that it named. | Large answers need room in the send queues. |
| 449 MiB | Small results aliased frames of 3 MiB, and a chunk of decoded results kept hundreds of frames. | Small results are copied. A large message has a frame of its own. |
| not measured | Reads just under 64 KiB were never throttled, and thousands can be granted at once. | The threshold falls to 1 KiB while the backlog or the send queues are full. |
| not measured | Any number of read batches could be outstanding, each bringing 1 MiB. | 16 to 64 batches; further slots stay encoded. |

| Peak resident MiB | conditions | moves | reads |
| --- | --- | --- | --- |
| Before | 1,324 | 2,692 | timeouts |
| The first four rows, and the flow control below | 694 | 888 | 454 |
| The rest, and a share of their own that counts all memory of large tasks | 525 | 615 | 430 |

The changes within a row were made together. 600 concurrent scans of 1 MiB peak at 174 MiB under a budget of 225.

`BenchmarkBacklogMemory` showed that a small task holds 2.1 KB where it was charged 1.1 to 1.4, mostly because its slot's arrays
have spare capacity. The heap was 1.5 to 2.0 times the charge, and now is 0.8 to 1.2 times. The queues get half of the heap's
limit, so the collector had lost much of its room. The same share now holds about half as many attempts: 30,000 at the default budget.

## Large tasks

They start oldest first, within an eighth of the queues' memory, so that they cannot keep other slots from being queued. The oldest may
exceed that, which excludes a deadlock between groups. They also wait while 6 MiB are unsent, because the transport drops frames,
votes included, from 16 MiB. That is measured at the sender and ignores a stalled connection. A window of unanswered reports was
rejected: the outage of one group would hold it for good.

Bounding memory did not make the reads finish. These mechanisms, each right for small requests, multiplied or discarded their work:

- Catch-up. Regions that skip a read are ahead, so the replica that served it took their records, which omit reads. A replica now
  does not catch up while its own region's reads advance, and reports a large read that it discards.
- Copies of results and of reports for subscribers crossed regions. Large ones are now sent only if asked for, or, for a result, if
  the coordinator's region is not healthy. A read that is predicted to be large runs in one region.
- A pull reached a region that had skipped the read, and its answer excluded the attempt.
- Pulls and new attempts were budgeted by the size of the request.

## Admission

The size of a response is predicted from the last one of its partition, or from the average of other partitions. Adding it to a call's
cost was rejected, because ten large reads would fill a group's window and refuse trades. Those calls have one more window, which follows their
completion rate and latency. The first burst has no prediction; the replicas' throttle bounds it. Uncached reads need no prediction: a
slot whose keys are not loaded counts as lag, and the group's window follows that.

`scenarios/extra/disk_bound.toml`, with a limit of 300 MiB per process and the disk reads of all servers limited to 200 MB/s by a
cgroup, 8,000 requests/s offered:

| Version | Answered per second | Admitted calls that timed out | Disk |
| --- | --- | --- | --- |
| Bounded loads and the response window (twice the data) | about 130 | 26% | saturated |
| Large reads in one region, no catch-up over local reads, the window follows latency, a window that refused regrows gradually | about 600 | 0.8% | saturated |
| Final version, windows regrow fourfold per interval instead of twofold | 180 rising to 800, mean 450 | 2.9% | saturated |
| Two groups, before reads freed their values on resolution | about 230 | 9% | 60% |
| Two groups, after, and with twice the latency allowance for large responses | about 350 | 14%, over two thirds in the first 3 s | saturated |

No process exceeded 250 MiB. Except in the first run, whose lower rate was also too high, no call timed out from 3 s after the overload. The share of the disk's work that ended in an answer was not
measured directly; the share of admitted calls that were answered is the estimate. Trades are refused like reads while the disk is the
limit: 5% completed in the final run and 33% in the one before it. Reserving a part of the window for them was rejected, because
they alone could then starve the reads.

With row files, and the check on reads back at 0.1, the scenario failed equally with and without that cgroup: the limit was the garbage
collector, at a heap of about 100 MiB. The fraction of reads that completed in the worst region, on one 8-core machine, each change added to the last:

| Change | No limit on the disk | 200 MB/s |
| --- | --- | --- |
| None | 0.057, 0.052 | 0.058 |
| No values in the report of a single group; the output buffer is reused up to 1 MiB | 0.143 | |
| Fewer reused frames and arena chunks, and at least 4 read batches in flight in place of 16. This halved the collections. | 0.108 | 0.107 |
| In an overload, a read of over 4 KiB runs in one region | 0.127, 0.141 | 0.111, 0.123 |

Trades were at 0.18 to 0.39 throughout. **The margin is thin:** another 8-core machine gave 0.087 and 0.073 for the final version at 200 MB/s.
The last two changes are within the noise. At 60 MB/s the third version completed 2% of the reads and 5% of the trades, 2,763 calls
timed out, and the cluster recovered. Admission that knows the disk's rate before the first burst was not tried.

## Scans

A range read can skip any number of deleted keys. It used to share a batch with the loads of other tasks, which waited for it and
counted as the replica's lag. Now it has its own batch and workers, at most four per partition. A scan first runs unthrottled up to 64 KiB,
and starts again as a large task if it needs more. It also asks for as many extra rows as the overlay has deletions, where a
scan with limit 1 behind 1,000 unapplied deletions would have needed 500 reads.

`BenchmarkQueuePartition` drains a million entries, with eight more clients scanning the head. Puts to another partition, in ms:

| Version | Whole run | p50 idle | p50 draining | p99 idle | p99 draining |
| --- | --- | --- | --- | --- | --- |
| Before, with the earlier store too | 126 s | 8.1 | 8.1 | 113 | 78 |
| Separate scans, two runs | 78 and 68 s | 7.5 and 7.7 | 9.9 and 10.3 | 16 and 112 | 31 and 41 |
| A task with many keys shares no read batch | 71 s | 7.8 | 9.3 | 28 | 26 |

The p99 is the machine's noise. The median still rises by 1.5 ms, probably because a step that handles 1,000 keys takes that long.
`TestSlowScansDelayNoOtherPartition` shows the isolation without a clock.

## Allocation during a collection

`TestLargeScansStayWithinASmallMemoryBudget` (225 MiB) passed alone and failed on an oversubscribed machine. The first guess was garbage: the encoding
of a scan grew row by row, which made two thirds of all allocation. Removing that helped, but the test failed again. `GODEBUG=gctrace=1` then showed
a heap that grew from 84 to 206 MiB within one mark phase of 156 ms, with no mark assists. What is allocated during marking counts as live, so the next goal
was 155 MiB. Now a storage read of 256 KiB or more waits for a collection while the heap exceeds its goal near the limit. The wait is bounded, so it cannot deadlock.

| Version | Copies of the test at once | Peak resident MiB of a node |
| --- | --- | --- |
| Before | 4 | 188 to 247 |
| One allocation per scan | 4, twice | 135 to 210 |
| One allocation per scan, with the trace | 6 | 189 to 285 |
| Large reads also wait for the collector | 6, twice | 138 to 150 |

## Connections

10,000 Go clients with 1,000 puts/s of 20 KB saturated a node that serves 6,000 puts/s from one client. Each gRPC stream with its connection has five
goroutines, and their stacks count against the heap's limit of 372 MiB. The collector thus ran continuously, also after the load had ended.

| Per connection, after a 20 KB request | Stacks | Live heap | With fragmentation |
| --- | --- | --- | --- |
| Plaintext | 23 KB | 17 KB | 45 KB in all |
| TLS, whose read buffer never shrinks | 23 KB | 48 to 60 KB | 85 to 105 KB in all |

Three of the goroutines are gRPC's, so saving one of ours would gain a tenth. A fixed share for connections would cost every other node half of its
cache. Instead the heap's limit rises until half of the runtime's share is free after a collection, and the row cache frees as much. The number of connections
is bounded so that they take about half of the budget.

| One node, default budget, `GOMAXPROCS=4` | Puts within 1 s | Cores | Peak resident MiB |
| --- | --- | --- | --- |
| 236bde6, 12 s | 4,723 of 11,971 | 5.8 | 913 |
| The limit rises by an estimate per goroutine, 20 s | 19,958 of 19,958 | 1.9 | 785 |
| The same with TLS, at 53 KB per connection | 4,831 of 18,967 | 4.4 | 1,362 |
| The same with TLS, at 92 KB and with 5,300 clients | 15,116 of 19,946 | 5.4 | 1,020 |
| **The limit follows the measured heap,** 20 s | 19,953 of 19,953 | 1.8 | 807 |
| The same with TLS and 5,300 clients, 25 s | 24,952 of 24,952 | 1.6 | 835 |

With 3,000 small puts/s from the same clients, the node went from 5.8 cores to 1.5. An estimate that is 15% too low leaves no room at all, so it now only bounds the rise.

## Responses that outlive their RPC

A handler kept a large response reserved until gRPC had written it or the RPC had ended. But gRPC discards the queue of an RPC on the goroutine that
writes to the socket, which a client that does not read has blocked. Small responses were not reserved at all, and 4,096 finished RPCs of one
connection could hold 64 MiB. Now every message keeps the reservations of its calls until gRPC frees its buffer or the connection ends. Waiting for
that in the handler was rejected, because the trailers of a unary call would then need a second write.

## Not solved

- Catch-up transfers whole slots. One with over 32 MiB of deferred effects, or 63 MiB in all, makes a replica that needs it copy a snapshot.
- A value that several tasks use is charged to the one that loaded it, and to none once that one is applied. A deferred task keeps the arrays of its whole slot.
- Writes that read large values have small responses, so admission sees them only as lag or as blocked partitions.

## One table of limits

The API's pools totaled 60/32 of the figure that was documented as their bound, and the feed and local reads were in no sum. `budget.Table` now has every share, and the API's option is its real total. No limit changed.

With the default budget the limits add up to 613 MiB, against a heap of 352. They fit with the reserve and the loan from the row cache, unless the point index has taken that.
To fit with a full index, the API's pools would have to be halved. That was not done: it lowers documented limits, among them those of imports and large reads, for a peak of all pools at once that no test had produced. [A later one](memory-bound.md) did.
