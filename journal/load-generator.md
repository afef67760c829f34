# The load generator

## Problem

The benchmark reports p99.99 from the scheduled arrival, so every delay of the generator counts against the store. The generator
shares a host with 15 servers, must reach 250,000 requests/s in a burst, and on separate machines must account for more than
100 million trades with 32 GiB each.

## Keeping up with a burst

The first version already had pointer-free samples, pooled calls, one goroutine per 20,000 arrivals/s and `GOGC` of up to 800. It
used about 10 µs of CPU per trade in the sending goroutines, and still fell a second behind. I expected the client's mutex or the
history recorder's. A mutex profile put 90% of the waiting in runtime locks, and 74% under `mheap.allocSpan`: with a high `GOGC`
the heap grew by 1.4 GB during the burst. The likely cause is that a thread held the heap's lock while it was descheduled or took
page faults, which are slow on this virtual machine.

| version | lateness p50 | p99 | max |
| --- | --- | --- | --- |
| heap grows during the load, 32 threads | 163 ms | 855 ms | 985 ms |
| heap and samples touched beforehand, 4 threads plus 1 per 25,000 requests/s | 0.3 ms | 34 ms | 86 ms |

Each row is one run of a 4 s burst of 250,000 trades/s against 15 servers, on 32 cores of which other work took 10 or 11. The first
also had the mutex profiler and an execution trace on; without them, `overload.toml` had p99 831 ms and max 1,169 ms. The two changes
were measured only together.

## Cost per trade

The generator shares 32 cores with 15 servers, so at 120,000 to 300,000 trades/s it must cost about 15 µs per trade or less. It had
been measured at 92 µs at 20,000/s, with the client. `BenchmarkGenerator` runs it in real time against a stub that answers after
170 ms, and showed that figure to be mostly fixed cost: wake-ups for single arrivals, and the client's timers and heartbeats.

    go test ./internal/tools/bench/load -run '^$' -bench Generator -benchtime 1x -cpu 10

| µs per trade, two alternating runs | 20,000/s | 150,000/s | 300,000/s | median lateness at 150,000/s |
| --- | --- | --- | --- | --- |
| before | 24.5, 21.1 | 14.0, 13.4 | 11.1, 11.0 | 0.11 ms |
| after | 21.8, 20.0 | 9.9, 8.9 | 8.2, 7.1 | 0.59 ms |

The host had a load average of about 30, and the stub's own share is about 1.7 µs. Four changes were timed only together; the
figures are what the profile of the old version at 150,000/s charged to each.

| change | cost before |
| --- | --- |
| A goroutine sends several streams and wakes at most every 0.5 ms. The arrival times are unchanged, and the delay counts as lateness. | 2.1 µs in the scheduler |
| An account's lock, head and tail share a cache line. | 2.3 µs in the inventory |
| The history's blocks are mapped before the load, or reused after writing. Their page faults had happened under the recorder's mutex. | 0.8 µs |
| Four keys share one allocation: 2.3 allocations per trade instead of 5.3. | 0.3 µs |

What remains is mostly cache misses, since the data is large and a call is cold when its result arrives. With the real client, the
emulated local round trip and 15 stub servers in another process, one run each:

| rate | generator and client | lateness p99.99, max | collections in 20 s, total pause |
| --- | --- | --- | --- |
| 150,000/s | 18.3 µs | 3.4 ms, 4.7 ms | 2, 1.1 ms |
| 300,000/s | 15.6 µs | 9.9 ms, 14.8 ms | 4, 8.4 ms |

Running the generator at nice -15 did not change its p99.99 lateness (3.7, 3.4 and 2.7 ms against 4.1, 3.3 and 2.6), so it keeps
the default priority.

The emulator in the servers took a closure and a heap element per frame, and computed the jitter's quantile each time. It now keeps a
list per connection, a heap of connections and the jitter of the current interval: 96 ns per frame instead of 337, and no allocation.

## Throttling

A `throttle` event runs a server for as little as 1 ms. A goroutine of the generator would wait for a processor, for its collector
and for the host's scheduler, so a separate process with real-time priority sends the signals, on absolute deadlines. On a host with a
load average above 20, 1,247 cycles of 1 and 7 ms had means of 0.988 and 7.017 ms and maxima of 4.0 and 7.8 ms.

## Attributing late trades

The longest part of a latency says nothing, since headroom and votes are long in every trade. The cause is therefore the largest
excess over a baseline. That is the 10th percentile and not the median, which a fault that lasts most of a run would move. With one
throttled server of 20, that server had been the first coordinator of 100% of the late trades and 5% of all.

Lags come from the status, which is cheap; CPU, allocations, frames and disk bytes from `/metrics`, which is not, and is read every
10 s. Both work the same on one host and on separate machines.

## The final read

On separate machines a final read once failed, because an overloaded cluster refused one batch for 90 s, and the report called that a
missing commit. Ten machines each kept 128 batches in flight, whatever happened. Now a batch has the keys of one group, a window
follows latency and refusals, and a batch is retried as long as any other succeeds. A read that still fails is "not verified".

The history check overlaps the reading of receipts and the checksums. The scan of the accounts remains the longest step, and its
time is the servers': 40 s for a million accounts. An export from one replica per group would avoid it, but would not show that a
client can read the data, and could not be part of the history.

## Summaries instead of samples

Sending all samples to one machine would take 96 bytes per request, 20 GB for 10 minutes at 360,000/s. Each generator therefore
reduces its own:

- Latency goes into histograms whose bucket is the top 13 mantissa bits of the ratio, rounded up. They merge without loss, hold
  infinity, and never understate a percentile.
- The expected final state is a sum of balance changes and, per item, the XOR of all buyers and sellers, which needs no order. An
  item is not traded again after an unknown outcome, so its final owner or the trade's receipts resolve that outcome.

Repetitions and load machines are then pooled by the same code. Only the history still grows with the run. It can be cut at a time T
and stay complete, by recording the writes that start up to a second later with an unknown outcome.

The history of 110 million trades was thought to be at the limit of 32 GiB, from a test history with a quarter of its trades on one
account, whose accesses must be in memory together. With the target workload's skew it takes 18.5 GiB even with a buffer of 10 GiB, so the limit
is the collector's disk, 13.4 GB, and then time. At 8 million trades a third of the CPU time went to cache misses in the index of
scans; that was left, because the check runs after the cluster is released.

## Clocks of separate machines

A generator's offset from the collector is known only to half their round trip, up to 95 ms, and the checker must widen every call
by that much. That hides exactly the stale reads that a read after a commit is meant to find, so the generator also compares the
versions of such a read with those of its commit.
