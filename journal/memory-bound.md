# A bound on the sum of all memory

**Problem.** The limits on the heap's users [add up to more than the heap](memory.md#one-table-of-limits), and several users had none. No test had exceeded the default budget, so the first step was to try.

The figures are the peak resident MiB of single runs of mostly 8 to 14 s, with a budget of 1,024. Nodes and clients shared three cores of a loaded host, so the counts of completed calls mean little.
All clients used one node. A busy gRPC client has its own connection and three calls that each get and put 40 KB. A full point index has 27 million keys and takes 273 MiB.

| Load | Point index | Before | After |
| --- | --- | --- | --- |
| 10,000 busy gRPC clients | Empty, two groups | 2,096 | 922 |
| The same, in a cgroup of 1,024 MiB | Full | Killed | 949, 947 |
| 10,000 HTTP clients with puts of 11 KB | Full | 1,003 | 924 |
| 1,500 Go and 1,500 HTTP clients, 4,000 trades, 60 reads and 20 writes of 6 to 7 MiB, a bulk load and four watches | Full | 1,139 | 935 |
| The like with 4,000 gRPC clients, 2,000 HTTP clients and 20,000 trades, for 28 s; one of two groups is paused for 12 s | Empty | Not run | 915 |

All runs under "After" were in such a cgroup. With an empty index, these stayed within the budget before: 15,000 single gRPC calls, 4,000 scans beside a `deletePrefix`, and 350 snapshot reads of 7 MiB or over the limit.
After the change, 60 concurrent snapshot reads of a cluster of 22 groups, half of them for 154 MiB each, took no node past 446.

## Causes

1. gRPC reads a socket whether or not the handler reads the stream, up to 128 KiB for each. That is 1,250 MiB for 10,000 streams, before any pool sees a byte.
2. The heap's limit rose for connections even if the point index had left the row cache nothing to lend.
3. One burst that fills the pool for calls, 21 MiB, has about ten copies on its way to the store. The record of its slot grew entry by entry, which alone made a quarter of all garbage.
4. Each connection to a peer could queue 16 MiB. That was shown only in a test of the queues.

## Options

| Option | Result |
| --- | --- |
| Halve the pools | It lowers documented limits for every node, and does not touch the first cause. |
| Count gRPC's buffers in its buffer pool | It does not return those of a closed stream. A wait there would also hold a read buffer of 32 KiB for each connection. |
| A number of connections that follows the index | It refuses idle connections that fit, and does not bound busy ones. |
| **Measure the process, and stop reading from clients** | Chosen. It covers gRPC, HTTP, TLS, garbage and any user that has no limit, and does nothing while memory suffices. |

The first version did not hold. Each row adds to the last, for 10,000 busy clients and a full index:

| Version | Peak | What was wrong |
| --- | --- | --- |
| Every 16th read measures the heap and the process | 1,191 | The system call put the measuring reader behind thousands of runnable goroutines. |
| The resident size is polled, and readers wait for an overdue measurement | 1,092 | Connections had left no room for the work that was already admitted. |
| Connections must leave 3/8 of the heap | 1,028 to 1,188 | The third cause. |
| A slot's record is allocated at once | 1,093, 1,167 | 4,800 readers had passed the check, waited for the collector, and then each allocated a buffer. |
| A read in progress counts as 128 KiB | 1,083, 1,110 | The copies of a burst, which the runtime does not slow down once the collector takes half of the CPU time. |
| Large calls are charged fourfold while the heap is short | 981, 972, 949 | |

A wrong guess on the way was that huge pages kept released memory resident. The samples of two processes had been swapped.

## Cost

A read of a socket takes 25 ns more. Three alternating runs of small trades on one node took 84, 46 and 42 µs of CPU time per trade before, and 51, 43 and 64 after: the host's noise hides any difference.
Latency at full size was not measured. While the heap is short, a node has a quarter as many bytes of calls of 8 to 128 KiB in flight.

With a full index, a node takes about 6,300 connections of the 10,752 that it used to accept. In the overload above it closed up to 2,800 more, and small calls took seconds, as they did before.

## Limits

The bound is measured, not proved. Input from peers is not held back, and has only its own limits. Socket buffers count toward a cgroup of version 2, but not toward the budget; the runs used version 1.
A snapshot transfer, several regions and TLS were not part of any peak. [A budget of 128 MiB](bugs/medium_values_exceed_budget.md) is still exceeded.
