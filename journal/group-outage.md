# Blocked attempts in a group's outage

## Problem

An attempt that waits for a failed group stays in the memory of its other groups, and with the default budget about 100 MiB of them stop such
a group. Refusals were meant to keep the volume far below that, but nobody had measured it.

The measurement used the simulator with the default queues (176 MiB), three regions 190 ms apart, trades of two accounts out of a million with
Zipf 0.7, and a probe of 100 writes per second to new keys. Each figure is from one run.

| load | blocked attempts in group 0, before | the probe, before | after | the probe, after |
| --- | --- | --- | --- | --- |
| 2 groups, 20,000/s | 22,400 | unaffected | 13,800 | unaffected |
| 2 groups, 40,000/s | 25,800 | mostly refused for 9 s | 23,100 | mostly refused for 2 s |
| 2 groups, 15,000/s, 3.5 KB values | memory full | stopped | 11,000 | unaffected |
| 6 groups, 90,000/s | memory full | stopped | 24,700 | one refusal |
| 6 groups, 130,000/s | not run | | 30,700 | half refused for 2 s |

The volume does not grow with the outage, because each partition admits requests only from when it is blocked until that is known. But that took
1.6 s, and with skewed accounts the blockage spreads to most of the traffic meanwhile. So it was nearly two seconds of a group's whole load.

## Options

**Keep blocked attempts only on disk.** This removes the bound, and was designed but not built. Attempts that wait for the failed group are easy
to recognize, but those that wait for a healthy group in which they are blocked are not. So any deferred attempt must be evictable, and must
be reloaded in rotation, or one that was merely slow would block its partitions for the whole outage. Versions, pulls, catch-up and restarts would
each need a case for it.

**Admit less.** Chosen, since it changes no safety rule. There are four parts. The figures are from `TestAdmissionKeepsBlockedAttemptsWithinMemory`, at 1/32 of
the scale, each with only that part removed.

| part | without it |
| --- | --- |
| Overdue calls get a budget of memory once any group is 400 ms late. | With 3.8 KB values, half of the unrelated calls fail. Since e3c583e narrowed congested windows, that takes 4.4 KB, so the test also has a case with 5.2 KB. Small trades fit either way, because the windows limit their number. |
| Calls on a listed partition leave the windows. | 18% to 62% of the unrelated calls are refused, until the blocked calls time out. |
| A full backlog is deferred at once while a group is blocked. | Groups stall for 3 s at a time; 35% to 51% of the unrelated calls fail. |
| Blocked partitions are listed after 200 ms while a group is blocked, and the list has no length limit. | 10% more blocked attempts with 2 groups, 40% more with 6. |

The third was an old fault that only this load showed. A full backlog was deferred early only if a quarter of it was resolved, but the reserve beside
deferred attempts is itself a quarter, so it never was.

## What remains

The bound is still a rate: what a group admits in about 0.6 s must fit. And if a whole group crashes together with the failed one, it executes its
last 4 s again, which no admission can limit.
