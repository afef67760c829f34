# A replica in a full minority stayed blocked in a flush

Found by an independent, model-run audit. Three replicas of format 2 on disks that were 75% full were upgraded, and all keys were overwritten.
Two had space, so writes continued. The third took its last block in a flush and stayed `disk-full`.

**Cause.** Overwritten inline values were freed only by compactions that did not fit. A flush that waits for space holds the mutex that
collections and the [shrinker](deletions_fill_disk.md) need.

**Fix.** A flush compares its size with the free space before it starts. If it would leave under 3% of the disk, it waits while a collection or the
shrinker frees space; if under 2%, for a whole pass of the shrinker. The replica may fall behind meanwhile. A paused conversion resumes by itself.

**Tests.** `storage.TestFlushThatDoesNotFitWaitsForTheShrinker`, `TestOverwritesOfInlineValuesDoNotFillTheDisk`, `TestFlushLeavesTheLastSpaceToACollection`.
