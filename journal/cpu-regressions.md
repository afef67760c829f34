# Where CPU time rose after 35f793f, and execution with 22 groups

## The regression

`calm.toml` took 12% more CPU time per trade with 6b63c96 than with 35f793f, and version 6 perhaps [5% more](cost-of-version-6.md). **It is not won back.** On a quiet 32-core host, in turn, for 20 s each and without verification:

| load | | 35f793f | 0dde930 |
| --- | --- | --- | --- |
| `calm.toml` | µs per trade | 453, 435, 406, 413 | 476, 475, 457, 462 |
| | frames; allocations | 2.50; 25.4 | 2.76; 31.7 |
| the same without its reads | µs per trade | 476, 445, 434 | 439, 472, 426 |
| | frames; allocations | 2.48; 24.8 | 2.51; 26.5 |

The two pairs ran on different machines, and the first 476 on a disturbed one. So **the rise comes mostly with the [reads that bypass the log](reads-without-the-log.md),** 6% of the requests. At such a rate their requests for bounds and
their answers find few frames and steps to share. Without reads the builds are equal within a spread of 10%.

Successive profiles on a busy host differed by more than the builds. So two builds ran at the same time, each as three regions of two groups at 6,000 trades/s, under `perf record -e cpu-clock`.
The figures are percentages of the older build's total. The first column is the mean of two pairs, and the second is one pair.

| part | 35f793f to 6b63c96 | from there to version 6 | cause |
| --- | --- | --- | --- |
| execution of attempts | +1.9 | +1.5 | Digests of effects and the passes by lane; then the hash and the copy of each replaced state |
| execution of local reads | +0.9 | −0.2 | A quarter each for the tables of last and of arrived writes, which every write updates |
| coordinator | +1.2 | +0.1 | Bounds, answers and comparisons of reads; the checks of a request's groups |
| API | +1.0 | +0.3 | The node's health in every message, and probably replies of their own for reads |
| scheduler, dispatch and garbage collector | +1.1 | −1.4 | More steps and allocations |
| ordering, network role, transport and vote log | +0.6 | +0.9 | |
| evaluator | 0 | −0.7 | Chance; the load has almost no chains |
| the store's writer and flusher | 0 | +1.1 | The checksums of the write buffer |
| lookups and prefetches of rows | −1.7 | +0.2 | Prefetches stop while nothing misses |
| Pebble | −1.3 | +0.1 | |
| **all** | **+3.7** | **+2.0** | |

Each is a check or a feature, and none is over 2%. What would win back the most is to let the messages of strict reads wait for frames that leave anyway, which would cost those reads latency.

## Execution on 110 servers

In the [profiles of a collapse](full-size.md), execution took 17 µs per attempt instead of 10. Of its time, 22% went to finding the tasks of reports, mostly copies for resolved tasks, and 10% to the searches of the whole backlog for
congested partitions and missing reports. Both grow with the backlog, and so prolong it. When calm, the profile is flat and waits for memory.

`BenchmarkExecution` now has a node of 22 groups: `full_size`, `stalled_chain` (15,000 trades/s on one account, of which 300 ms wait for one slot's reports), `lagging_groups` and `hot_backlog`.
Seven builds ran side by side on 4 cores each of the quiet host, six times; the figures are means of the time in the role's steps. Builds that are equal for a case differ by up to 5%.

| change | gain by itself |
| --- | --- |
| Reports are looked up 32 at a time, and each slot lists the stages of its tasks, so no resolved task is read (0ff5479) | On the servers, in two different overloads: from 22% to 12% of execution. The searches of the backlog did not fall, with 10% and 12%. |
| The cell of a partition's last write is prefetched, and no steps of a task that only reports | `full_size`: 7.5 to 7.3 µs, within the noise; its miss was 2% on the servers. With the row above, 7.7 to 7.3. |
| The slots behind a stall are collected at most 2,048 attempts per step | The step that drains `stalled_chain`, whose reports and results leave at its end: 18.1 to 14.1 ms without forks; with them 13.9, against 15.6 before all changes |
| The list of congested partitions follows the hot queues, and stops counting cold tasks at its threshold (0dde930) | `lagging_groups`, three pairs on a busy host: 2.6 to 1.0% of execution. Its lists equalled the old ones in 30,000 that were not empty. |
| Expired digest windows are searched every 2 s | Not run by itself; it was 0.4% of execution on the servers |
| Forks use three quarters of the cores, not of the processors, of which a server adds two | Not measured. They had taken all 4 cores, and 3 threads on 2. |

With those, a backlog drains at 174,000 to 241,000 attempts/s on 4 idle cores, against 158,000 to 250,000 before. A group with a hot account gets about 61,000 at 360,000 trades/s and three times the hot load.

## What failed, and wrong guesses

| tried | result |
| --- | --- |
| No forks on under 6 cores | On a busy host forks drained only 2 to 10% faster, for 12 to 45% more CPU time. On idle cores they drain 219,000 attempts/s against 154,000, for 8% more. The rule that pauses them stays. |
| Prefetches four tasks ahead along a chain that drains | Slower: 8.0 against 7.5 µs, and 14.1 against 12.5 ms for the longest step |
| Prefetches of the batches, the lanes' lists, the write buffer's next rows and the point index's counts; the ownership check in a loop of its own | 7.5 against 7.3 µs together |
| Prefetches of new tasks' memory, of the buffers of replaced states, and of a whole table header of the point index | 3% slower, in two pairs on a busy host |

- Each of those removed its line from the profile, and the time reappeared at the prefetch instruction or at the next store. Probably the misses of the TLB are the limit, which a prefetch must await too.
- **Background bursts were expected in the tail.** At 120,000 trades/s on the servers, the seconds with a garbage collection or a flush had 1.13 steps of execution over 16 ms, against 0.98 and 0.82 in the others,
  and no more late batches. Collections came every 3 to 7 s. So the flusher, compactions and the collector are unchanged.

## What stands in the way

At 240,000 trades/s execution was busy for 28 to 35% of the time on the least loaded servers. On those that lost over 2 of 4 cores it was busy for 93%, while the process used 1.1 to 1.2 cores and its threads waited 3 s per second for one.
A cheaper attempt would hardly help those. Untried: a pause of the forks that doubles while they keep losing; records encoded on the store's goroutine (7% of execution); cheaper pulls and sharing (6% each in an overload).
