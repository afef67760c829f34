# Thread wake-ups

## Problem

The first cluster spent 1,900 µs of CPU per trade at 10,000 trades per second. On the test VM one loopback send takes 12 µs, and
55 µs when it also wakes the reader's thread; the woken thread then wakes another to look for work. A node moves about 5,000
frames per second each way, and each frame woke a reader, the emulator's timer and the event loop.

## Steps

`BenchmarkMesh/direct` (20,000 frames per second, no emulation), CPU per frame:

| change | µs |
| --- | --- |
| one reader goroutine per connection (dcca099) | 116 to 119 |
| shared pollers outside Go's own (6cbf336) | 46 |
| raw system calls for timers, which do not wake the runtime's monitor thread | 38 |

Go's poller wakes a thread for each packet even if no goroutine is reading, so the sockets move to a private epoll set.

On 15 processes at 8,000 trades per second, 5 s per run. Each row is a single run, while other work used 10 to 14 of the 32 cores.
The default configuration varied from 1,090 to 1,450 µs over three runs, **so these CPU differences are within the noise**. The
context switches of one node are the clearer signal; the default gave 4,400 to 7,700.

| variant | CPU per trade, µs | context switches per second | median ratio |
| --- | --- | --- | --- |
| goroutine per connection | 1,448 | 10,300 | 1.20 |
| shared pollers, long links read once per millisecond | 1,392 | 9,000 | 1.15 |
| **1 ms tick; the loop polls sockets and emulator itself** (37bc333) | 1,312 | 4,400 | 1.17 |
| 2 ms tick | 1,240 | 5,100 | 1.18 |
| 2 ms tick, and a completed sync wakes the loop | 1,326 | 5,500 | 1.16 |
| 1 ms tick, sleeping in a raw `nanosleep` | 1,225 | 5,900 | 1.20 |
| 1 ms tick, `GOMAXPROCS` 2 instead of 4 | 1,356 | 6,600 | 1.19 |

No variant beat the plain 1 ms tick by more than the noise, and it adds the least latency, so it stays. It also replaced the
separate batching rules of the transport and the emulator. Earlier runs at 20,000 trades per second with 14 to 21 foreign cores
collapsed with every variant and say nothing.

## What remains

The tick did not remove most of the fixed cost. From 8,000 to 20,000 trades per second (624 µs per trade) the servers went from
about 10.5 to 12.5 cores, so roughly 0.6 core per node does not depend on the rate. Shares of one node's profile:

| part | share |
| --- | --- |
| the protocol (`Node.Flush`) | 19% |
| socket reads, of which 5 points are the kernel sending acknowledgments | 12 to 13% |
| socket writes | 9% |
| Go's scheduler | 12% |
| the runtime's monitor thread, which polls rapidly after it retakes a processor from a blocking call | 9 to 11% |
| vote log append and sync | 11% |

Further attempts, none kept:

- Clearing `TCP_QUICKACK` before each read cut acknowledgments from 5.0% to 3.6%, but the reads' total share did not fall.
- A process timer slack of 500 µs cut the monitor thread from 9.4% to 6.4%, but it delays every other timer as well.
- Slots of 4 ms with a 2 ms tick gave 1,131 µs at 8,000 trades per second and 650 µs at 20,000, with median ratios of 1.12 and 1.15.
  Those runs had less foreign load, under which the same work tended to cost more CPU. The result is inconclusive.
- Reading emulated links only every few milliseconds would save most reads, but a real deployment could not do the same.
- Cache-hit reads stay on the workers. They are 2% of the profile, and on the loop a miss would block it.

The loop now also reads and decodes frames, about a quarter of its time. A node that saturates one core has no second path for that.

## Timer precision

Sleeping for 250 µs takes 1,130 µs with `time.Sleep` and 315 µs with a timerfd (`BenchmarkSleep` in `internal/hrtimer`).
