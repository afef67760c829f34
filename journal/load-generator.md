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

`time.Timer` can be up to 1 ms late. At 10,000 to 15,000 trades/s the median lateness was 0.11 to 0.14 ms, so a precise timer, which
would add wake-ups, was not tried.

## Summaries instead of samples

Sending all samples to one machine would take 96 bytes per request, 20 GB for 10 minutes at 360,000/s. Each generator therefore
reduces its own:

- Latency goes into histograms whose bucket is the top 13 mantissa bits of the ratio, rounded up. They merge without loss, hold
  infinity, and never understate a percentile.
- The expected final state is a sum of balance changes and, per item, the XOR of all buyers and sellers, which needs no order. An
  item is not traded again after an unknown outcome, so its final owner or the trade's receipts resolve that outcome.

Repetitions and load machines are then pooled by the same code. Only the history still grows with the run. It can be cut at a time T
and stay complete, by recording the writes that start up to a second later with an unknown outcome.

## Clocks of separate machines

A generator's offset from the collector is known only to half their round trip, up to 95 ms, and the checker must widen every call
by that much. That hides exactly the stale reads that a read after a commit is meant to find, so the generator also compares the
versions of such a read with those of its commit.
