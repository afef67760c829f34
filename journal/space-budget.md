# One budget for disk space

## Problem

Each fix for [full disks](full-disk.md) had added a threshold or a flag. Every writer sampled `statfs` and compared it with its own bound, so two could count on the same free
space. A flush that lacked room followed the shrinker's goroutine through seven counters and flags.

## Choice

`space.Budget` has no I/O. It holds one reservation for each writer, and the state `Normal`, `Low` or `Exhausted`. One table gives each writer's floor, and a writer also leaves the
reservations of those above it, which free space.

- A flush that lacks room runs the shrinker itself, so it knows when nothing is left to free. Two counters of changes remain, to skip a pass that would free nothing.
- A flush that waits for a view counts as a blocked write, which already revoked views.
- Idle views have a [byte limit](bugs/abandoned_cut_keeps_disk_full.md), and [the discard](bugs/abandoned_discard.md) has no pending state.

The first version made a flush wait 250 ms for a collection to start, and repeat that after each collection. A collector that always had work started in each of those
pauses, and one flush waited for 9 minutes. The pause now occurs once.

It also filled the disk in 1 of 32 runs of `TestOverwritesOfInlineValuesDoNotFillTheDisk`. The shrinker had finished, but a compaction still held up to 8 MB of the replaced tables,
and a write took the last space in 31 of 48 traced runs. The earlier design had mostly hidden that by waiting for two passes. A flush now waits for those tables; none of 96 runs then took that space.

## Options that were not built

| option | reason |
| --- | --- |
| A reservation that a collection keeps until it ends | It may take half of the free space. Flushes would then wait, or puts be refused, on a disk that is far from full. It reserves anew at each step, and drops victims as the disk fills. |
| Reserving a whole compaction | Pebble does not tell its scheduler the size. A compaction checks its room before each write. |
| The headroom as a preallocated file | It would also reveal any quota in time, but takes up to 1 GiB from every node, and a second program takes it as soon as it is released. |
| Deleting the automatic discard, the skipping of slots and the shrinker | That is most of the code for full disks. Each keeps a promise: a node frees itself without an operator, and erasure has a bound. |

## Limits

A reservation binds only this process, so writes still wait on `ENOSPC`, and [a start can still wait](bugs/full_disk_start_hang.md) for another program. Pebble writes a manifest
whenever it opens, and no reserve survives a program that takes every freed block.
