# Packet loss

## Problem

A lost packet blocks its TCP connection for more than a round trip. At 0.1% loss, 1,000 frames per second and a 190 ms round trip,
a connection is blocked a fifth of the time, so the other replicas cannot outvote it: several links are always blocked. The
protocol accepts frames in any order, which TCP's ordering wastes. The goal was under 1 frame in 10,000 delayed by more than 20 ms.

## Options

`go test ./internal/transport -run '^$' -bench Mesh -benchtime 15x`: five nodes, 20 emulated links of 190 ms, 1,000 frames per
second each, 0.1% loss, 300,000 frames per cell. CPU covers sender, receiver and emulator. One run per cell, on a busy 32-core VM.

| copies of connections | late per 10,000, 1 KB frames | late, 4 KB frames | connections used, 1 KB | CPU per 1 KB frame | bytes |
| --- | --- | --- | --- | --- | --- |
| no loss | 0 | 0 | 1 | 34 µs | 1x |
| 1 of 1 | 1,989 | 4,737 | 1 | 35 µs | 1x |
| 2 of 2 | 342 | 2,243 | 2 | 54 µs | 2x |
| 1 of up to 64 | 51 | 79 | 25 | 36 µs | 1x |
| 2 of up to 16 | 4.6 | 64 | 16 | 57 µs | 2x |
| 3 of up to 16 | 0.8 | 14 | 16 | 78 µs | 3x |
| **2 of up to 64** | **0.13** | **3.0** | 56 | 58 µs | 2x |
| 3 of up to 64 | 0 | 0.37 | 64 | 81 µs | 3x |

Two fixed connections, the obvious fix, fail: both are often blocked at once. Connections are nearly free and copies are not, so the
choice is 2 of up to 64. It misses the goal for 4 KB frames; a third copy would meet it for half as much traffic again.

The rotation moves on after 10 packets and reuses a connection only after 1.25 round trips. By calculation that halves the packets
ahead of a copy compared with a round robin per frame. It also lets the number of connections follow the link's rate.

On 15 real processes with 8,000 trades per second and 0.1% loss (10 s, one run each, 11 to 12 cores busy with other work):

| | median ratio | p99.99 ratio | sockets per node |
| --- | --- | --- | --- |
| one connection | 1.53 | 6.03 | 28 |
| 2 of up to 64 | 1.14 | 1.32 | 430 to 835 |

## When it is on

A receiver counts a stall when a frame's one-way delay exceeds its predecessor's by three quarters of a round trip (20 to 60 ms)
while other links kept delivering, which excludes its own pauses. Five stalls in 10 s, over all its links, make it ask all remote
peers for copies for 30 s. In the run above that happened within 2 s of the first load. In the runs without loss, the sampled
node counted no stall. The kernel's retransmission counters would be exact, but an emulated network could not exercise them.

## What failed

The first measurement of 2 of 64 gave 39 late frames per 10,000, and 3 of 64 gave 10, both worse than with 16 connections. Linux
waits for an RCU grace period whenever a multi-threaded process doubles its descriptor table; opening descriptors 256, 512, 1,024
and 2,048 took 28 to 36 ms each. The transport now grows the table at start, and opens descriptors outside the poller's lock. The
figures above follow that change, and also the move to polling in [wakeups.md](wakeups.md).

## A budget for copies

[On 30 overloaded servers](thirty-servers.md) the tunnels of the busiest nodes lost packets. Those nodes asked for copies, and then received up to
147 MB/s instead of 85, for 30 s. Second copies are now limited to 2 MiB/s per link, about twice the traffic of `packet_loss.toml`. The frames beyond it
still rotate, which is the row "1 of up to 64" above, and a batch still has two routes. The gain was not measured by itself.

## Not covered

All figures come from the emulator, whose losses are independent between connections. A real burst can hit both copies, which
leave microseconds apart. Real TCP also repairs the last packets of a turn more slowly than in 1.25 round trips. Each connection
obeys its own congestion control.
