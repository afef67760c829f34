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

## What the tick left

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

## Roles on several goroutines

With a goroutine per role, a node at 20,000 trades per second (`calm.toml`) used 0.6 to 0.75 cores, sent 4,400 frames per second and
switched context 7,300 to 7,700 times per second. A switch costs 20 to 28 µs of CPU time on an idle core of the test VM, most of which
a sampling profile misses, because interrupts are off. `/proc/PID/task/*/schedstat` shows it. Sampling one process instead of the host
adds to every switch, and made `finish_task_switch` look like 14%.

Other work used 8 to 24 of the host's 32 cores during these runs. That moved the CPU time of one binary by more than most changes
did, and downwards: a busy core wakes cheaply, and a starved node batches more. So variants were compared within one run, each on three
of the 15 nodes, and otherwise by counts.

| change | gain by itself |
| --- | --- |
| Ordering and the coordinator step on the tick, and votes leave from the log writer | context switches other than sysmon's: 5,300 to 4,200 per second |
| A batch with 12 ms of slack waits for the next frame; paced frames to other regions are 2 ms apart | 3.38 to 2.46 frames per trade |
| Frames are encoded in reused buffers and sent with one `sendmsg`; reads take 64 KiB | 31 to 23 KB allocated per trade; `BenchmarkMesh` with 0.2 to 4 KB frames: 54 to 60 µs per frame before, 47 to 53 after; no change at 1 KB |
| Decoded messages come from slabs | 42 to 24 allocations per trade |
| One processor is held, so that sysmon backs off | see below |

A heartbeat takes its clock sample when its frame leaves. With fewer frames, every sample would otherwise wait, and by a different
time in each direction.

The first rule for inline steps moved a role to its own goroutine for 50 ms after one step of 1 ms. On a saturated host the kernel's
preemptions met it all the time, which added wake-ups when CPU time was shortest. Now more than one step in five must be long.

### sysmon

The runtime's monitor thread used up to 0.12 cores and caused half of the context switches. It sleeps while all processors are idle, any
ordinary system call wakes it, and it then polls every 20 µs until they are idle again, which they are not during an fsync. If they are
never all idle, it backs off to 10 ms. Per node, in two runs:

| variant | CPU, ms/s | context switches per second |
| --- | --- | --- |
| none | 522, 588 | 6,300, 6,500 |
| **a goroutine sleeps 8 ms at a time in a system call** | 502, 546 | 5,400, 5,000 |
| the tick sleeps in that system call | 518, 553 | 5,900, 5,100 |
| the tick, the log writer and execution each keep a thread, woken by a futex | 504, 570 | 5,800, 5,900 |
| the chosen variant, with execution on the tick too | 531 (second run) | 4,700 |

Execution stays on its own goroutine: 15 ms/s do not pay for a vote that waits behind a released backlog. A slow sysmon no longer takes
processors from blocked threads. Hence two more processors, and none is held while storage reads are slow.

### No gain

- Clearing `TCP_QUICKACK` every 64 reads: 49 to 53 µs per frame against 47 to 53 without. Pure acknowledgments still cost about 2% of a node.
  One connection for both directions might save them, and was not built.
- The log's system calls, for 16 KiB, in two rounds: write and `fdatasync` 112 and 210 µs of CPU; `O_DSYNC` 117 and 197; `O_DIRECT` and
  `fdatasync` 114 and 209; both flags 129 and 183. The two waits for the virtual disk dominate.
- Profile-guided optimization, on half of the nodes of two runs: 443 to 440 and 411 to 408 ms/s. A clean build took 4 more minutes of CPU time.

### What remains

With old and new nodes in one cluster on a saturated host, the old used 0.49 cores and the new 0.45. On a host with idle cores a node used
0.59, at 4,400 context switches per second and a median ratio of 1.097; the old code gave 0.75 there, before changes to execution and storage as well.
Each figure is one run.
About 0.35 of the 0.59 is in the parts below, nearly all of it independent of the rate, so the target of 0.2 is missed.

| part | ms/s | what would reduce it |
| --- | --- | --- |
| 3,500 frames per second each way | 125 | a longer stamp period; first-route batches that wait a tick for the relayed ones |
| Go's scheduler and 1,800 futex wake-ups per second | 90 | threads that take turns at the tick and then append or execute themselves; acknowledgements to clients that wait for the next replies |
| ordering and the network role | 70 | little: it is mostly cache misses on cold code and frames |
| vote log | 35 | a longer stamp period |
| dispatch, heartbeats and timers | 30 | fewer ticks |

All but the second row would add latency, and the median has none to spare.

## Timer precision

Sleeping for 250 µs takes 1,130 µs with `time.Sleep` and 315 µs with a timerfd (`BenchmarkSleep` in `internal/hrtimer`).
