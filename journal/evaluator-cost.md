# The evaluator's cost

## Problem

All chains of a region pass through one thread. On 110 separate machines it took 7 µs of CPU per shared attempt, and 10 µs in a collapse, so it had no reserve
(`full-size.md`). The aim was 1.5 µs. It is missed: the cost fell by a factor of 1.7 in a calm flow, and of about 2.5 in the flows of a collapse.

## Measurement

`BenchmarkFeed` replays 0.8 s of 22 groups at 180,000 trades/s, in steps of 1 ms, with 49 tasks and 80 forwarded reports per step and source.
The first guess was that evaluation dominates, and the first variants had only recent slots and needed reports. The servers' profiles showed otherwise:
half of the time went into finding parts, mostly those of forwarded reports, and a tenth into evaluation. Only 12 million of 41 million shared attempts led to a derived report.
The variants `lags` and `copies` were added for that, and they decided the final design.

The host was overloaded, and its speed varied by a factor of two between runs. So all versions ran in one process and took turns step by step, each after 4 MiB of other writes,
timed by the thread's CPU clock. Only the ratios are reliable. These are the ranges of three runs, in µs per task.

| Variant | Before | Arrays per slot | And batches |
| --- | --- | --- | --- |
| `steady` | 5.9 to 6.4 | 3.5 to 3.7 | 3.6 to 3.7 |
| `backlog` of 300 ms | 5.3 to 7.2 | 2.9 to 4.3 | 3.0 to 3.9 |
| Its release, per derived report | 3.8 to 5.8 | 2.3 to 5.1 | 2.2 to 2.6 |
| Its release, ms until the first output | 20 to 30 | 1.3 to 3.3 | 1.3 to 1.5 |
| `duplicates`: three sources | 2.9 to 3.5 | 1.5 to 1.9 | 1.4 to 1.7 |
| `lags`: each source also lags by up to 300 ms | 8.3 to 8.9 | 5.5 to 5.9 | 3.4 to 3.5 |
| `copies`: also three unneeded reports per task | 12.3 to 15.6 | 8.7 to 11.2 | 4.5 to 6.2 |

**Arrays per slot** replaced the maps, the rings of parts and the pooled tasks with their decoded programs. These parts were not measured apart:

- A task is decoded when it runs. A duplicate is dropped on arrival if its part is derived, or has a task that waits for no more than it would.
- Only a successor makes a task evaluate, so the last task of a chain runs once and waits for no report.
- A waiter names its task by slot and index. Forgetting a slot thus unlinks nothing, and frees all of it.
- A step runs at most 512 tasks, oldest slot first. No slot is forgotten during a drain, because a ready task has yet to read its predecessor.

**Batches** put an attempt and four parts in one cache line, and handle 16 entries or tasks at a time, in passes that prefetch for each other.
Without the passes over ready tasks, `backlog` took 15 to 20% longer and `lags` 12 to 16%.

## What failed

| Try | Result |
| --- | --- |
| Prefetch a whole slot at its fourth use in a step | With other prefetches, 15% in `steady` in one run and nothing in another. It is wasted where a step uses hundreds of slots sparsely, and the batches replaced it. |
| One list of derived reports, instead of a buffer per group | 10% slower, in one run |
| An allocation per message, to avoid the zeroing of the arena | 3 to 12% slower |
| Batches of 8 or 32 | 8 is up to 5% faster or slower, and 32 is 3 to 8% slower |

One evaluation per attempt, instead of one per part, was not built: a group's program lacks the other groups' values.

## What stands in the way

In `steady`, 43% of the time is now the decoding, the reports and the evaluation of `txn` and `wire`, so even free bookkeeping would give little more than another factor of two.
In `copies` a third is the prefetch instructions themselves, which presumably wait for page walks. Reading the input is 25 to 60% of the time, but most of that is the
lookup in the slots, and decoding alone is a tenth. Forking that to other cores of a machine whose threads already queue was therefore not tried. The rest of the reserve must come from sharing less.
