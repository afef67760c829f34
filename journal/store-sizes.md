# Stores of three sizes

## Questions

One host gives all nodes one disk and one page cache, and five replicas of 10 GB with their garbage do not fit it. It cannot answer these:

1. Does a store of ten times its memory hold the contract, and a bounded size, for 30 minutes with a kill and a rebuild?
2. How do restart time, space and CPU per trade grow with the store?
3. With a disk for each node, do the store's own writes cause slow syncs of the vote log?

Each size takes one group of five machines, the least that has a fast quorum while a replica rebuilds.

## Setup

Virtual machines with 4 cores and 24 GB of free space, in five sites with the round trips of `calm`, shared with other tenants. Each also generated its region's load, outside the server's memory limit of 1 GiB.
The budget was 768 MiB, with TLS and 1 GiB of records. The data and trades were those of `cluster/cold_steady` for one group, at 8,200 per second, which is a group's share of 180,000 among 22.
At 900 s one node was killed for 5 s and lost its page cache. At 1,200 s another was emptied. The receipts added 15 million keys.

The first three runs were on 2d37489. The fourth had [the lanes](collection-lanes.md) in their first version and the first [fixes for rebuilds](bugs/snapshot_sources_run_out_of_space.md), on other machines.

## Results

[The manual](../docs/performance.md#three-sizes) has the costs. All four runs kept money, items and receipts, with a history check of their first 5 s. No process exceeded its budget.

| loaded data | p99.99 of the three regions whose node was never stopped | copy; ready, s | machines |
| --- | --- | --- | --- |
| 2.7 GB | 3.65, ∞, ∞ | 63; 78 | One lost 1.4 to 1.8 cores for 20 minutes, fell behind, and grew to 13.7 GB where the others had 8.3 |
| 5.3 GB | 2.38, 2.24, 2.81 | 78; 95 | Lost up to 0.7 cores |
| 10.7 GB | ∞, 4.26, 7.01 | 199; 229 | One lost over 2 cores from 1,460 s on, and did not keep up |
| 10.7 GB, with the fixes | **1.87, 2.20, 2.39** | 76; 112 | Lost up to 1.3 cores |

**No run passed its checks.** The clients had no fallback, so the two stopped nodes' regions had no results meanwhile, and I had let each window end at the very second of a kill, which counts the trades in flight.
In the fourth run, the rebuilt node's region also had late trades for several seconds near 1,745 s, and 76 without a result; that machine was losing 1.1 cores, and the episode was not traced.

- **The size is bounded.** The largest store peaked at 18 GB after 15 minutes and at 20 GB after 30, as the receipts grew. Its sources had 5 to 7 GB free for the rebuild.
- **The rebuild's gain is not isolated,** because the machines differed. In the first run one congested source served at a quarter of its rate.
- **Sizes this small cannot show the restart's growth,** which [loading the point index](persistent-point-index.md) sets from about 100 million keys on. Most of these seconds are catch-up.
- Below 3 GiB of free space the nodes stopped persisting their point index, as designed.

[The trace of slow syncs](log-sync-stalls.md#the-disk-without-the-store) answers the third question.
