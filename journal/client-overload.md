# The Go client under overload

## Problem

Flow control holds back a client whose node is saturated. The client queued its attempts without a bound, and sent each even after it had timed
out. Once the queue was longer than `AttemptTimeout`, the node worked only for callers that had given up, long after the overload had ended.

## Options

| option | outcome |
| --- | --- |
| Skip attempts that have timed out (not measured) | The queue then settles at exactly the timeout, so each attempt is sent with no time left. |
| Send the newest first (not built) | The best latency under overload, but tags, timeouts and lag all rely on the order of the queue. |
| **Drop an attempt that has waited for half of its timeout** | The other half remains for the commit. The dropped one is known to have no effect. |

A quarter would drain sooner, but would refuse bursts and pauses of 500 ms that now succeed. The client also skips canceled calls, and tells
the node only the time that remains. The node refuses a call whose timeout passed while it waited for memory.

## Measurement

One node and one client with default options, `GOMAXPROCS=4`, on a 32-core host with a load average of 10 to 44. Puts of 8 KB at 6,000/s, then
60,000/s for 10 s, then 6,000/s. One run each.

| client | results per second from the fourth second of the overload | normal latency again after | peak MiB of the client |
| --- | --- | --- | --- |
| 236bde6 | 0 | 12 s | 4,061 |
| with the bound | 11,900 to 23,200 | 2 s | 1,186 |

The memory that remains is one second of offered requests and the collector's slack.
