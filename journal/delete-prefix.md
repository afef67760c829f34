# Deleting a prefix

## Problem

Closing an account took a scan and then up to 1,024 deletes per transaction. That is not atomic, and misses an item that arrives in between. `DeletePrefix` was first left out,
because it is the only operation whose written keys are not in its program, and the overlay, deferral, eviction, the evaluator and catch-up all rely on a task's keys being fixed.

## Options

| Option | Why not |
| --- | --- |
| The coordinator lists the keys, and stamps deletes with a guard on the key set | Two round trips, and a prefix that keeps gaining keys never commits. |
| A range tombstone in the overlay and the store | Every read, the point index, checksums, the change feed and erasure would need a case. |
| The task gains its keys when its scan ends | It may then be deferred, evicted, unloaded or shared with keys that its program lacks. |
| **The task gains them when it resolves** | Chosen. |

The operation is a scan of keys, so it is ordered like a count: it holds its partition's queue, and its report lists the rows. Every participant, a shard's mirror included, derives the
outcome from that report. The keys join the task in the step that resolves it, already written, so no other state of a task has them. From then on they are ordinary deletes in
records, digests, the feed and the archive; none of those changed.

**All or nothing by default.** A default limit with a `more` flag would leave rows behind for every caller who ignores the flag. Without a limit the operation fails instead.

**A limit of 0 is invalid.** It first meant no limit, so a caller that trims a log by a computed count lost the whole log once that count was 0, or `null` in JSON.

**A key costs 384 bytes of read allowance.** Its text may be 10 bytes while its state in execution is 368, so allowances by text alone would have let 44 MiB in flight become 1.6 GB.

**Only a put may follow in the range.** A condition on a key in the range is the usual case (a balance of 0), so the step lists the named keys for the groups that know them only by index.
A later `add` or `move` would have left the checker unable to evaluate a call with a limit and an unknown outcome.

**The checker derives the removed versions from positions.** A result with `more` has the last removed key, so its range is exact. A key that a call with an unknown outcome may have
written gets only a possible removal, which counts as a partial check.

## What failed

Three of the first 300 simulator seeds reported a cycle of one transaction. The checker had treated the removal as unknown although a scan of the same request had read the key.
The product needed no fix, in the serial model either.
