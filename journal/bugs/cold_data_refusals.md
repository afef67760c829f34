# `cold_data.toml` had refusals after second 90 (partly open)

**Found by** [repeated runs of the scenario](../third-release-runs.md) on a contended host.

**First guess.** The first garbage collection begins then, and seemed to saturate the disk: reads grew from 57,000 to 67,000 per second. With the disk limited to 60,000, one run refused 73,029 trades,
in three short episodes from second 59 and throughout from second 91. Another such run, on a host without spare CPU, had refusals from second 6.

**Cause.** A trace of the collector, on one node with half the data, load and garbage limits, showed rates of only 4 to 25 MiB/s, but one step of 2.75 s, during which 5,676 trades had no result. That was the first commit of copied rows.
A commit looks up each key that a Bloom filter reports as changed, and flushes wait for it. Only a commit cleared that filter, so at the first it held every key since the start or the last collection, and matched all.
The write buffer filled, and execution stopped.

**Fix.** The filter is cleared before the first row of each commit is read, and a commit is due before the filter fills. These runs alternated, while other work took 20 to 26 of the 32 cores:

| | Lookups in the first commit | Its duration | Refused trades |
| --- | --- | --- | --- |
| Before | 82,531; 63,452; 80,524 | 2,556; 738; 957 ms | 7,657, at that commit and in three earlier episodes; 0; 0 |
| After | 874; 760; 451 | 157; 121; 104 ms | 568, about 20 s before that commit and not traced; 0; 0 |

The full scenario and `cold_steady.toml` were not run again.

**Open.** A disk that cannot serve its reads causes `OVERLOADED`, and a read that misses the cache adds the disk's latency to its trade. Fewer reads would be speed work.

**Tests.** `storage.TestFirstCommitOfACollectionLooksUpOnlyTheKeysChangedDuringIt`. `simulation.TestUncachedReadsFromBusyDisksKeepTheContract` is expected to fail; its reads take 200 ms on average.
The refusals on contended disks had [another cause](slow_syncs_shrink_windows.md).
