# A test of the collector failed on a loaded host

**Found by** a run of `go test ./...` on 2 cores. On contended cores, `TestCollectorBoundsGarbageAndAViewPinsOnlyItsFiles` then exceeded its size limit in 29 of 1,180 runs.

**Cause.** The test raced the store's first collections. If one copied rows before the cut, the view correctly pinned 139 to 164 files instead of 118.

**Fix.** The test excludes collections until it has its view. Its limits and workload are unchanged. It then passed 2,528 of 2,528 such runs.
