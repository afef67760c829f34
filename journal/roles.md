# Roles instead of one event loop

## Problem

A node was one event loop. On 60 machines it missed the contract from 60,000 trades/s with most cores idle, because execution, votes
and stamps queued behind each other, and one slow node of 20 made a third of all trades late.

## Design

Five state machines (network, coordinator, ordering, execution, evaluator) exchange envelopes through one mailbox each. The only shared
data is an immutable view, which the network role publishes. The simulator steps the same roles, with a CPU cost for each.

Splitting the loop alone would have added wake-ups, which were already the largest fixed cost. So the unit of work changed with it:

| Before | Now | Why |
| --- | --- | --- |
| One consensus ID per attempt | One per batch and group | Ballots, arrivals and the log no longer grow with the rate. |
| Every participant gets the whole request | Its own part, and integers for the rest | Receipts' values were most of the bytes. |
| Versions number all writes of a slot | They number those of a partition | A slot-wide index needs every decision of the slot, which per-attempt delivery cannot wait for. |
| Tasks allocated one by one | A slot's tasks are adjacent and reused | A miss beyond L2 costs 150 ns on the test hosts, a sequential line 3 ns. |
| Records hold attempts and all reports | They hold effects and the own report | Catch-up executes nothing and needs no other group. |

These landed together, so their separate gains are unknown. `wakeups.md` has the driver's steps, each measured by itself.

## Result

Single runs. On 60 machines of 8 cores, the first build held 60,000, 120,000 and 180,000 trades/s with no late trade (p99.99 1.78 at
worst), at 1.3 cores per server. `real-machines.md` has the later runs, and `cpu.md` the cost.

## What went wrong

- **A slot of undecided batches.** Delivering a slot before all its batches are decided needs a bound on what it can still include.
  The gate is in `ordering/instance.go`; the exhaustive checker covers it in 922,262 states and detects eight mutations of it.
- **Arenas of messages.** Allocating message headers in chunks kept up to 800 dead messages of any size alive per chunk: 1.6 GB in one
  simulation, against 0.38 GB without.
- **A start-up that waited for a compaction.** Pebble's `Open` waits for the compactions that are due, and they were paced at 1 MiB/s.
  No unit test had enough data. `faults.toml` did: after its power loss, nodes stayed down for over 30 s. They are now unpaced until `Open`
  returns. Opening once with compactions disabled and then again did not help, because the second `Open` starts one too.
- **Catch-up under load is slow, and waiting for records made it slower.** At 180,000 trades/s a node that was down for 5 s gains nothing for about
  10 s, and has caught up after 13. The guess was that it wastes that time executing its own log with a cold cache, so 3ef2783 made it wait for its peers'
  records instead. It then advanced at half of real time and never caught up (one run, with other changes), so that is reverted. The transfer of the
  records over new connections is the next suspect.
- **Each restart stalls its group** for about 110 ms, while the replicas exchange states for the new generation. Ballots of the previous
  generation still decide their slots, which keeps that to about 1.9 round trips in the simulator. A region that returns does it to
  all groups at once, and that is not solved.

## Who runs the network step

Execution and the evaluator used to run the network step for their own messages, which saved up to a tick per hop. But the tick that
votes waits for that step, so it waited for them too, also while they were preempted. Their messages now leave with the next tick.
A goroutine for the network role was not built: it would cost a wake-up per step, and the tick would wait for it all the same.

In one run each of `exchange.toml`, with other changes in between, the median was 1.137 before and 1.138 after, and p99.99 1.521 and 1.503.
