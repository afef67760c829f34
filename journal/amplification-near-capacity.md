# Redundant work near capacity

## Problem

110 shared servers carried 240,000 trades/s without a refusal, at an execution utilization of 0.46. At 300,000 they collapsed within two seconds, although the useful work needs about 0.57.
Shared attempts rose from 450,000 to 1,250,000 per second, report pulls from 15,000 to 400,000, and a node's traffic from 42 to 74 MB/s.

The figures of the next two sections are from `BenchmarkFullSize`, with one run of 2 s each. Runs from 270,000 trades/s have `-probe-scale 8`, which overstates the cost of the trades between the hot accounts.
A change of any rule changes a seed's whole course, so differences of 0.2 in a p99 can be noise. Latencies are in round trips.

## Cause

The evaluator saturates first. Its input grows with a backlog in four ways: tasks in short queues stay blocked for long enough to be shared, each slow replica adds a feed from other regions
and copies of reports, a late chain counts as stalled and is shared again, and a pull that another region answers first counts as a lost chain. Each rule was switched off without a condition, at 300,000 trades/s with seed 2:

| variant | p99 | p99.99 | refusals |
| --- | --- | --- | --- |
| unchanged | 3.27 | 5.37 | 132 |
| A: no pull while the oldest slot advances, remote pulls after 400 ms, three result regions | 3.00 | 4.10 | 224 |
| A, and the reshare after a stall 300 ms later | 2.55 | 3.13 | 2 |
| A, and only queues of 4 or more are shared | 2.27 | 2.74 | 0 |
| A, and only queues of 16 or more | 2.46 | 3.38 | 0 |
| A, and no remote feeds or copied reports | 2.27 | 2.73 | 0 |
| all, with queues of 8 or more | 2.19 | 2.77 | 0 |

Pulls were the first guess, but a `PullDelay` of 500 ms alone left the p99 at 5.29 against 4.71 at 320,000 trades/s. Two result regions made that 6.48, and three 3.93.

## Decision

One flag, `View.IsContended`, switches all of these rules. Those that concern a slow replica do not apply to one that is down.

| condition for the flag | result |
| --- | --- |
| Most regions have two slow nodes | It also holds at 180,000 trades/s, where the omitted work is useful: the p99 rose from 2.03 to 2.25 and from 1.83 to 1.95. |
| The median queue delay of the groups | Nearly always 0, also during a collapse. |
| **The first, and a slot waits for execution at 24% of the region's nodes** | That share is 11 to 16% at 180,000 trades/s, 18% at 240,000, and 27 to 37% at 300,000. The flag held for under 4% of the time at 180,000, and for about 75% at 300,000. |

The share needs no new message, because heartbeats carry the queue delay. The slow nodes stay in the condition, because in a small cluster one throttled node exceeds the share.

| trades/s | seed | p99 before | after | p99.99 before | after | refusals before | after |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 180,000, `-probe-steal 0.08` | 1 | 2.03 | 2.05 | 2.42 | 2.50 | 0 | 0 |
| | 2 | 1.83 | 1.92 | 2.43 | 2.43 | 0 | 0 |
| | 3 | 2.08 | 2.11 | 2.58 | 2.50 | 0 | 0 |
| 270,000 | 3 | 2.01 | 2.16 | 2.79 | 2.76 | 0 | 0 |
| 300,000 | 2 | 3.27 | 2.25 | 5.37 | 2.84 | 132 | 0 |
| | 3 | 4.62 | 3.05 | 8.33 | 5.28 | 881 | 0 |
| | 4 | 4.60 | 2.53 | 7.12 | 3.14 | 220 | 0 |
| | 5 | 5.01 | 2.36 | 7.01 | 3.13 | 11 | 0 |
| 300,000, two pauses per second | 1 | 2.34 | 2.14 | 3.10 | 2.71 | 0 | 0 |
| 340,000 | 1 | 3.90 | 2.84 | 5.08 | 3.56 | 11 | 30 |

Without the rules for pulls and reshares, seeds 3 and 4 at 300,000 had a p99 of 3.70 and 3.98, with 567 and 79 refusals.

## On 110 servers

One run each, with steps of 10 s to 240,000, 270,000, 300,000 and 330,000 trades/s. The flag was off at 180,000 and 240,000, and on in some regions at 270,000.

| build | late trades | without a result | first step with late trades |
| --- | --- | --- | --- |
| without the flag | 2,070,000 | 493,000 | 270,000; it collapsed at 300,000 |
| with it | 455,000 | 60,000 | 300,000 |

## Limits

In the simulator the flag prevents the refusals at 300,000 trades/s, but **the p99.99 there still exceeds 2.5.** The busiest node's execution is saturated while the mean is 0.67.
While the flag holds, a chain over many short queues costs a hop per attempt, and a lost chain or a report that only another region has is repaired up to 300 ms later.
Hedges add 3 to 6% to the attempts, and the flag does not limit them.
