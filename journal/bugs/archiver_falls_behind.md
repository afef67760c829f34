# An archiver fell behind while a node of its region was down

**Found by** a model-run measurement with 22 groups. Two earlier runs had read only 155,000 and 170,000 trades/s, but on a host with a load average of 60 or more.

**Wrong guess.** The merge on one core seemed to be the limit. On a quiet host it carried 850,000 trades/s, and the whole path over 340,000.

**Causes.**

1. The feed reads a group without a local replica in another region, one page per round trip. The 22 groups share 4 MiB, so a page has 190 KB, and the whole feed waits for its slowest group.
   No test showed that, because the emulated network does not delay streams.
2. By the code, one file of 32 MiB, or 0.8 s of trades, was uploaded at a time, in three consecutive requests.

**Fix.**

1. From version 6, a replica in another region sends further pages by itself while they are full. TCP then bounds what is in flight. Larger pages would have needed about 2 MiB of heap for each such group and watch.
2. The parts of four files are uploaded at once. The files are still completed in order, so a kill leaves no hole.

The merger also merges the groups' sorted runs instead of sorting them, and allocates its rows at once: `BenchmarkMerge` went from 833,000–1,034,000 to 990,000–1,048,000 trades/s.

A backlog of 1 million trades in three regions of 22 groups, on a quiet 32-core host, to a directory. A patch delayed each request to another region by 100 ms; it does not model TCP's window.

| build | all nodes run, trades/s | two nodes of the region are down | CPU per trade in the merging node, µs |
| --- | --- | --- | --- |
| before | 343,000; 348,000 | 106,000 | 4.6 |
| after | 454,000; 459,000 | 398,000 | 3.6 to 3.9 |

The second column is one run of each, and that of the earlier build waited 222 s for other tenants. Neither 180,000 live trades/s nor a remote object store was measured.

**Cost.** For each group that it reads in another region, a stalled consumer can fill the socket buffers of one connection.

**Tests.** `feed.TestBacklogInAnotherRegionTakesNoRoundTripPerPage` and `objectstore.TestStagedFilesAreSentTogetherAndAppearOnlyWhenPublished`.
