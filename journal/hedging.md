# Hedging around a paused coordinator

## Problem

Replicas outvote a paused replica, but a paused coordinator holds its clients' requests for the whole pause. At
20,000 trades/s on 15 nodes that is about 220 requests per pause, and p99.99 allows two late trades a second. A commit
takes 1.1 round trips of 150 ms and the target is 1.5, so about 60 ms are left for detection and recovery together.

## Options

The first three were rejected on arithmetic and not built.

| option | cost |
| --- | --- |
| Hedge each request when it is overdue | The delay must exceed the normal latency, so a request that the node never read takes 2.2 round trips. |
| Send every request to two nodes | Twice the attempts, all the time. |
| Detect silence, then retry on any node | A request that was about to finish starts over: 2.2 round trips. Seen against a backend without result copies: p99.99 of 321 ms at a 150 ms delay. |
| **Detect silence, then hedge to the standby** | The standby has the results of attempts in flight, so only requests that were never stamped pay, and only the detection time. Costs one heartbeat per 3 ms per busy stream. |

## Telling a paused node from a slow client

A descheduled client also hears nothing, and would then double its load at the worst moment. The rules, each with a
scripted test in `client/hedging_test.go`:

- Silence is summed over the monitor's ticks, at most 4 ms per tick.
- No silence accrues while the stream's goroutine runs callbacks.
- Another node must be heard, by a ping if it is idle, in the second half of the silence. Counting ticks alone is not
  enough, because timers can fire on time while sockets are not read.
- The threshold is 8 ms plus the lowest recent round trip, plus 10 ns per request byte still in transit.
- A silence that ends within 50 ms adds 4 ms to that node's threshold, up to 24 ms, with a half-life of 3 s.

The budget earns 0.2 hedges per request. One of three nodes pausing every 2 s needs 0.03.

## Measurements

`scenarios/pauses.toml` cut to 16 s, 5,000 trades/s, seven pauses and no disk stalls. Other work kept 9 to 15 of the 32
cores busy, and each row is one run, so only the first row differs beyond doubt.

| client | worst region's p99.99 ratio | trades over 2.5 | hedged, of 80,559 |
| --- | --- | --- | --- |
| no hedging | 3.22 | 210 | 0 |
| fixed threshold | 1.57 | 0 | 3,803 |
| adaptive threshold (kept) | 1.78 | 0 | 3,138 |

The pauses account for about 400 hedges; the rest followed silences of starved processes. In the last run the slowest
0.01% of trades had not been hedged: they waited for votes, outside any pause.

## What failed

- The fixed threshold was expected to be safe. At 10,000 trades/s with a load average of 42 it hedged 22% of the trades,
  which led to the adaptive margin. Its measured gain above is small and within noise; in the scripted test it cuts ten
  hedges for ten 15 ms silences to two. It is kept because it is zero on a host that is not starved.
- Raising the tick from 1 to 2 ms counted a whole tick of silence right after a message. Four of six runs against a
  scripted backend then hedged 1 to 4% of the requests, against none of three before. The first tick now counts only the
  time since that message.
