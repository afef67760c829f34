# The standing queue of an overload

## Problem

With the [admission queue](admission-queue.md), `hot_overload.toml` left 17,000 to 31,000 outcomes unknown instead of 1,000 to 5,000. The guess was that calls which had
waited lacked the time to finish. That was one cause of four. The counters showed a cycle: 89,000 calls admitted in one second, 10,000 and 6,000 in the next two, then 88,000.
A trace of one node's windows, at a quarter of the scale, showed the others:

- Hedges were a third of the calls admitted at the start. In a burst every node acknowledges late, and a hedge could fill a window twice while others waited.
- Just below the threshold of congestion, one burst of results raised a window from 512 to 1,317, and the queue filled it at once.
- After the congestion a window returned to its base size, which is most of a second of work, in 200 ms.

## Decision

A call waits only while the usual latency, its groups' delay and the queue allowance fit its timeout; the delay [overlaps the wait](bugs/stall_near_capacity.md). An expired wait of 400 ms or more makes a window overloaded: it refuses its
whole queue, and then hedges and every call that would wait. A window that is overloaded, or full while it has some delay, grows by an eighth per 100 ms or with its mean
completion rate. Waiting calls count against the room for hedges. The state lasts a second; with 300 ms, `overload.toml` still queued 23,000 to 67,000 calls in each
later second of its burst, and now queues at most 16,000.

Reading the code found three more faults. One call with a timeout of 20 ms made a full window refuse all clients. Large requests could take all memory of the queues.
A node that had lost its majority still stamped its waiting calls, whose outcomes were then unknown.

## Measurements

`hot_overload.toml` shortened to 11 s, on a 32-core host, with unverified histories. The first six rows are single runs, in which the virtual CPUs waited 13 to 99 s for their host.
They waited at most 8 s in the last row, so part of its gain may be the host's.

| version | unknown outcomes | thousand trades completed of the burst's four seconds |
| --- | --- | --- |
| The queue as it was | 31,952 | 119 |
| No queue | 13,292 | 128 |
| No queue, and slow growth | 6,068 | 155 |
| An expired wait refuses the whole queue. Expected to be the fix. | 25,076 | 133 |
| That and slow growth | 28,306 | 139 |
| Those, and only calls that can finish wait | 1,840 | 193 |
| The decision, but a state of 300 ms | 6,775; 3,020; 107; 805 | 174; 245; 278; 248 |

The full scenarios with the decision, alternately. All histories were verified.

| scenario | unknown outcomes | thousand trades of the burst | seconds after it with failures | p99.99 from 3 s after it |
| --- | --- | --- | --- | --- |
| `hot_overload` | 13,187; 1,902; 2 | 174; 239; 264 | 2; 2; 1 | 1.42; 1.45; **2.00** |
| `overload` | 0; 0; 11 | 371; 333; 338 | 1; 1; 1 | 1.20; 1.20; 1.21 |

The third run of `hot_overload` failed its limit of 1.75, in seconds 26 to 28, after 13 calm seconds. The cause was not traced.

In the simulator, twice the capacity completes 7,750 trades/s instead of 6,803, with 0.73 times the bytes and 0.81 times the CPU time per trade of half the capacity.
Those two ratios were not measured on real processes. Stalls of 300 ms refuse nothing at 85% of the capacity either.

Six real nodes had their majorities paused under a burst of 10,000 calls, with cancellations, disconnections, repeated IDs, a freeze, a drain and a group's outage.
No refused call of 101,000 had an effect, and each committed one had exactly one.

## What remains

The base windows of all coordinators hold about a second of that host's work, and are filled before any delay shows. All unknown outcomes of `hot_overload` are from that first second.
Smaller ones would make the backlog of a client's stall wait a round trip. Few of the calls of the next second are admitted, while that backlog drains.
