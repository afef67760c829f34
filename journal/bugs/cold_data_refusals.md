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

Later runs of the full scenario on a 32-core host all failed, mostly from shortly after the first collection begins, which by arithmetic is near second 95. Only the first was verified, and kept every invariant.

| build | the host's CPU wait, s | p99.99 | refused trades |
| --- | --- | --- | --- |
| [Lanes](../collection-lanes.md) that always run together | 16; 9; 2 | ∞; ∞; 7.46 | 30,881; 17,349; 0 |
| Lanes that take turns | 653 | 3.73 | 0 |
| 2d37489, without lanes | 276 | ∞ | 10,184 |

In the worst seconds execution lagged by 130 to 330 ms, while most syncs took under 40 ms. The likely cause is that three nodes collect at once on a disk that their reads nearly saturate, and that a collection's
minimum rate doubles every few seconds in a store this small. The reads were not measured in these runs, and a slower rise of that rate is untried.

**Open.** A disk that cannot serve its reads causes `OVERLOADED`, and a read that misses the cache adds the disk's latency to its trade. Fewer reads would be speed work.

**Tests.** `storage.TestFirstCommitOfACollectionLooksUpOnlyTheKeysChangedDuringIt`. `simulation.TestUncachedReadsFromBusyDisksKeepTheContract` is expected to fail; its reads take 200 ms on average.
The refusals on contended disks had [another cause](slow_syncs_shrink_windows.md).
