# The network's cost with 22 groups

## Problem

On [110 servers](full-size.md) at 180,000 trades/s, sockets, the network role and the tick took about 0.35 of a server's 0.96 cores. Its tunnel and kernel took another 1.1 to 1.2,
nearly the same at 15 as at 50 MB/s. A server sent 5,400 frames per second, but 10,600 packets: each direction had its own connection, so the kernel answered each frame with a pure acknowledgment.

## What a node sends

Per node and second, in one simulated run of 22 groups at 180,000 trades/s without stalls. Its requests are smaller than the benchmark's, with which a server sends 30 MB/s.

| | messages in the region | MB | messages to other regions | MB |
| --- | --- | --- | --- | --- |
| batches | 33,000 | 4.3 | 25,100 | 3.3 |
| reports and dependencies | 7,700 | 1.5 | | |
| results | 5,900 | 0.7 | 4,700 | 0.6 |
| ballots | | | 2,000 | 1.5 |
| heartbeats | 940 | 0.14 | 60 | 0.04 |
| **frames** | **3,900** | **6.7** | **2,560** | **5.4** |

With 15% of the CPU time stolen, results doubled, and substitutes' reports added 8,100 messages. Two guesses were wrong: heartbeats and views take under 10 ms/s of a real server, and hardly any frame carries only a heartbeat.

A frame costs about 15 µs to send and 15 to receive, a forwarded message 1.35 µs, and a MB 2 ms. **A packet each way costs the tunnel and the kernel about 85 µs,** so packets matter most.
The floor is about 4,600 packets: 3,600 frames within the region at the present pacing, and one frame per stamping period and remote peer.

## Decision: duplex connections

Two neighbors now send on one connection, so the next frame carries the acknowledgment. Both still dial, and the higher node moves to the connection that it has accepted only if that comes from the process that it has dialed.
A replaced process therefore attracts no frames. The hello negotiates it per connection, so the fifth release keeps two.

| | two connections | one |
| --- | --- | --- |
| `BenchmarkRegion`, quiet host, four runs each: packets per frame | 1.57 to 1.61 | 1.02 |
| its µs per frame, on loopback | 42, 42, 44, 42 | 34, 39, 43, 44 |
| the same on a saturated host, two runs each: packets per frame | 1.98, 1.98 | 1.20, 1.15 |
| 110 servers: packets per second | 10,630; 10,640 | 6,580; 6,910; 6,920 |
| their frames per second | 5,380; 5,450 | 5,390; 5,710; 5,700 |
| their cores outside the server's process | 1.23; 1.21 | 0.86; 0.91; 0.92 |

The last three rows are means over the seconds with 15 to 35 MB/s and under 0.3 stolen cores. The two columns had different machines, and the later builds have other changes too, though none to the transport.
Without a tunnel the gain in CPU time is within the noise.

**The cost:** a broken connection interrupts both directions. A node whose pause has filled its buffers for 2 s must dial again before it sends, and not only wait for its peers' dials.

The socket must stay outside Go's poller, which wakes a thread for each packet. A backlog is therefore written through a temporary duplicate of the descriptor.
Clearing `TCP_QUICKACK` could save only half as much, because Linux acknowledges every second small segment when it is read. [wakeups.md](wakeups.md) found no gain from it on loopback.

## Not kept

| tried | result |
| --- | --- |
| The header in the TLS record of its payload | `BenchmarkRegion`: 45, 38, 39, 41 µs per frame against 34, 39, 43, 44 |
| Decoded forwards in reused memory, and a prefetch of each frame | 13% less garbage, but `BenchmarkBroadcast` took 42, 43, 51, 55 ms per node and second against 45, 47, 45, 66 |
| The tick sleeps in a system call and keeps its processor, so it never waits for Go's scheduler | 5 × 1 at 35,000/s on three cores each: 118, 124, 139 µs per trade against 152, 118, 138. Its p99 lateness fell from 2.1 to 2.7 ms to 1.3 to 1.5, and the median ratio by 0.005. But execution would then always start on another core, whose wake-up is the slowest step on a shared host; that was not measured. |

The pacing within a region was expected to be too slow, since a report waits 3 ms for its frame. In `BenchmarkFullSize` for 2 s, whose costs are those of two connections, more frames cost more than they gain:

| interval | frames per second | median ratio, by seed | p99.99 | median of the hot trades |
| --- | --- | --- | --- | --- |
| 7.8 ms | 4,350 | 1.38, 1.43, 1.41 | 2.13, 2.21, 2.30 | 1.63, 1.69, 1.66 |
| **5.25 ms** | 5,330 | 1.37, 1.38, 1.38 | 2.26, 2.15, 2.28 | 1.60, 1.62, 1.72 |
| 2.8 ms | 6,970 | 1.42 | 2.39 | 1.71 |

## What remains

The profile of the tick is flat, and waits for memory. None of these was built, and the gains are estimates at 180,000 trades/s:

| change | gain | why not |
| --- | --- | --- |
| The second route in the column of the batch's group | 13 copies of a batch instead of 19 | The relay would send to the farthest regions on every tick, and those frames cost more than the bytes. |
| One remote frame for both routes of the farthest regions | 400 frames per second | The first route would wait for the second. |
| Relaying a batch without encoding it again | 8 ms/s | A second way to encode a message. |
| Reusing the frames that are only relayed | 10 ms/s | Messages alias their frame, so one mistake would corrupt data. |

At 360,000 trades/s, in one simulated run, the network role, ordering and the coordinator together were busy for 0.75 to 0.88 of the time, and execution for 0.74 to 0.91. That run refused trades.
