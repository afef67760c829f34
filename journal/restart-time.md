# The time that a restart takes

## Problem

A rolling restart stopped a replica of each group every 9 s. On 30 servers at 180,000 trades/s, on machines that lost up to 4 of 8 cores to their
hosts, a restart took 8 to 25 s from SIGTERM to `healthy`. The absences overlapped, groups had three voters, and 20% of the trades had no result.

| step | time | cause | change |
| --- | --- | --- | --- |
| closing the store, after the drain of 1.6 s | 0.4 to 2.9 s | Pebble's `Close` waits for the running compaction. | Its output fails from then on. |
| loading the point index | 0.6 to 3.7 s | Up to 256 MiB of updates were replayed, and a new key is inserted under one mutex. | A checkpoint is due after 32 MiB. The limit at which a bulk load deletes the files stays at 1 GiB. |
| between that and the first frame | 0, or 1.5 to 2.1 s of system time | The heap was advised to use huge pages through one allocation. If that began in a used page, the runtime zeroed all of it: 262,000 page faults per GiB. | Allocations of 8 MiB. |
| catch-up | gained 0.8 s per second, against about 3 on other nodes | One poll in 3 s with a lag 30 ms above the least ever seen kept the pacing on, and the gain matches that. Slow peers are the likely cause. | The rise must last 400 ms, and pacing ends after 800 ms unless the lag has fallen. |

A replica also sent 35 MB/s of padding throughout a snapshot or a long catch-up. It now sends none while it trails by more than four warm-up times.

## Measurements

One group of five servers on one host, with 40,000 trades/s, data on tmpfs and four restarts. One run each, with all changes together. Times are in seconds.

| | SIGTERM to exit | loading the index | SIGTERM to the start of the replica |
| --- | --- | --- | --- |
| before | 2.4, 2.4, 2.0, 3.3 | 1.2, 1.7, 1.7, 2.5 | 3.8, 4.5, 3.8, 6.1 |
| after | 1.7, 1.9, 1.9, 1.8 | 0.6, 1.0, 0.7, 0.4 | 2.5, 3.1, 2.8, 2.4 |

The zeroing did not occur in full in those runs. In a unit test it took 3.2 s for 1 GiB. The new pacing has been tested only with a model of the lag.

## Late trades around a return

The same run had late trades while a node caught up, and while a region did. Neither was reproduced.

- The first were in the node's region, and in the seconds in which three of its five other nodes lost 2 to 5 cores each. Its load generator was up to 196 ms late.
- For the second, the report did not separate the regions. It now has `late_causes_by_region` for each second. A surviving node's execution stood still for 1.1 s with idle cores; the cause is unknown.
- In the simulator, with random stalls and three of a region's six nodes back, the other regions had maxima of 2.5 to 2.7. With the two hot accounts' replicas missing in two neighboring regions, they were 2.3 to 3.2.
  At the lower of the rates that were run, they were about the same whether or not a node returned.

## What failed

- Requiring a full warm-up after the padding had resumed kept replicas inactive that their group needed. The threshold alone leaves about that time.
- The first test of the heap passed without the fix, because the runtime had put small objects above the freed block.
- A simulated replica that stayed inactive for seconds was an artifact: without `Window`, the simulator reorders the parts of an answer, and each such fetch times out.
