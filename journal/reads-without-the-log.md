# Reads without the log

## Problem

Every read was an attempt: five regions voted on it, logged it and queued it, and two loaded its values. An inventory screen took a wide-area round trip, a read that was in
flight when two replicas turned slow took 4.8, and `read_mix.toml` cost 2,160 µs and 55 KB between peers per trade. Nothing refused reads before trades.

## The simple rule is wrong

The plan was to ask a majority of each group for its highest closed slot, and to read at the maximum. That sees every acknowledged write, but is not strictly serializable:

1. The clocks of group 0 trail by half a second. A read of `x` in group 0 and `y` in group 1 gets the bounds 50 and 300, and waits for slot 300 of group 0.
2. A write of `y` gets slot 340, and is acknowledged.
3. Only then a write of `x` starts, and gets slot 170.
4. The read sees the second write, and misses the first.

A logged read would have held back the first write. One group suffices for the cycle, if the write that the read sees has a predecessor in another. `TestExhaustiveStrictReads` finds it in a fraction of a second, and
with that rule planted, the simulator's history has it too.

What is true: a write takes effect when its last report exists, and the writes of one partition do so in order. One partition thus needs only the bound. For several, the read must have *seen* its writes before it *asks*
for its bounds, and the values must still hold there. The instant of the request then lies between all writes that it sees and all that it misses. No rule without a clock was found that lets a read of two busy
partitions pass, so those stay in the log.

| Check | Covers | Result |
| --- | --- | --- |
| `coordinator.TestExhaustiveStrictReads` | Three writes and two reads in sequence, in two groups; any clock error, deferral, and replicas at any earlier slot | No cycle in 30.6 million states (3.7 million by default). Five shortcuts each give one. |
| `membership.TestExhaustiveReplacement` | The real membership rules: restarts, old and empty disks, replaced processes that keep running | No majority of trusted voters with one membership lacks a commit. Without either condition one does. |

The first is a model of the rules and not their code, and the second takes all answers in one state. The simulator covers the rest: 2,050 seeds of all ranges passed.

## Choices

**No queue.** A task in the partitions' queues would have reused more code, but would hold a partition during its disk read, and would have needed cases in sharing, deferral, stubs and catch-up. A local read instead copies the
overlay and loads the rest. The store may meanwhile apply a later write. A key's version shows that; for absent keys and scans a table has the last write of each partition. Such a read starts again, and then holds the store's next write for up to 150 ms.

**Intervals instead of one slot.** With a slot chosen in advance, every snapshot read would wait for the slowest group's next delivery, up to 100 ms in an idle one. Each report states the slots for which it holds, and they nearly always overlap.

**The coordinator asks for bounds,** not the local replica, so a replica that pauses costs one detour and not a second bound.

**The bound follows the quorums of a decision.** An inclusion needs 4 votes or 3 confirms, so of any 3 replicas two have voted or one has confirmed. The highest vote alone
was up to 25 ms later: the median was 0.84 round trips instead of 0.73 in the simulator, and 0.90 to 0.92 with real processes.

**Positions.** A read's attempt ID is above those of all attempts, so it ends its slot. Snapshot reads are serializable by position, and the checker passes no real time through them.

## What failed

Slowest call in round trips, in the simulator, with one slow disk and two hot accounts (limit 1.75):

| Conflict is found by | Slowest |
| --- | --- |
| The check at the bound, and a cache of partitions that had failed twice | 2.67 |
| No wait for unresolved writes, and reports younger than 100 ms count as conflicts | 2.07 |
| The batches that arrive, half a round trip before their delivery. That replaced both heuristics. | 1.54 |

- One slot per cell of the table of last writes made 0.3% of absent keys look changed, and those took 2.09. A cell now keeps its last partition apart from the others.
- **Logging reads whenever the local replica was slow made an overload collapse.** On a saturated host every replica was slow in turn: 616 KB between peers per trade, and 11% of the trades without a result. That detour now has a budget.
- Cutting the rate of reads by 30% in each interval with a queue fell to the minimum, and used 62% of the capacity. It is now 80% of the rate at which reads end.
- The echoes of the comparisons in other regions hid the queue of the local replica, because the least delay counts. They now count only while that is not healthy.
- A window of loads that halved from 20 ms, down to 8 keys, refused 2,709 reads in a burst of disk writes. Trades hide such a delay by prefetching, so the thresholds are now 60 and 30 ms.
- The simulator's audits failed twice in 400 seeds with an absent balance. They had read a valid snapshot from before the accounts existed.

## Cost

- A read of several partitions that meets a write takes up to 1.6 round trips instead of 1.05.
- Two regions no longer loaded every read, so at first only 250 reads per second and coordinator were compared with a second replica. See [the comparison](#comparing-every-read).
- All five regions now load the small reads that are still logged. That deleted their second attempt and the retention of their first.

## Comparing every read

With the sample, a wrong value that was only read could be served for long. Only a second load of the value can find it, so the question was what else a comparison must cost.

| Option | Outcome |
| --- | --- |
| One digest per batch of reads | The second replica must still evaluate each read, and one overwritten key would void the batch. Not built. |
| Skip recently compared keys | It helps only hot keys, which are cached and cheap. Not built. |
| **The request carries the hash of the first report, and only a difference is answered** | Chosen. No value crosses regions, and the coordinator needs no map. |

The second replica is that of the next region, because one region can be the nearest of all others. It reads at a later slot, so a write in between voids the comparison.
Once reads are limited or refused, the former budget applies, so that comparisons take little from a cluster that is short of capacity. Until then they double the loads of uncached values.

`read_mix.toml` with 100,000 items in a tmpfs, 2,000 trades and 11,000 reads per second for 12 s, on 14 cores of a busy host, alternating:

| | 250 per second and node | Every read |
| --- | --- | --- |
| µs of CPU per trade | 2,408, 2,185, 2,425 | 2,300, 2,405, 2,405 |
| Bytes between regions per trade | 9,005, 9,106, 9,435 | 7,721, 8,087, 7,655 |
| p99.99 of reads, in round trips | 1.96, 1.97, 2.02 | 1.96, 2.68, 1.96 |
| Missed comparisons, of 121,000 strict reads without the log | | 2,276, 2,307, 18,415 |

In the simulator, one wrong read among 5,000 per second stops its replica after 0.45 to 0.64 s. The cost on a disk that limits the reads was not measured.

## Measurements

Model-run, one run each, on a 32-core EPYC host with one disk: 20 s of `read_mix.toml` with a fifth of its items, with profiling and without verification. The ratios are p99.99 of the worst region.

| Build and load | µs per trade | KB between peers | Trades | Reads: median; p99.99 |
| --- | --- | --- | --- | --- |
| Logged reads (1f96b533) | 2,171 | 55 | 3.09 | 1.07; 2.91 |
| 926f22be | 2,070 | 28 | 2.55 | 0.92; 5.35 |
| The same with three times the reads | 2,871 | 38 | 2.06 | 0.94; 29 of 1.4 million refused |
| The same with two thirds of those as snapshots | 2,359 | 30 | 1.21 | 0.90; 1.64 |

The first three runs had episodes with slow nodes, probably from the disk; the last had none. Its snapshot reads had a p99 of 12.4 ms and a p99 staleness of 105 ms.
The later thresholds of the window and the later bound are not in these runs.

### Full runs

Model-run with a48a8fed on a 32-core EPYC host with one disk, with verification and `--reuse-data`. This build has a second region repeat every read. All invariants held.

| Scenario | µs per trade | Trades | Reads: median; p99.99 | Seconds that the cores waited for their host |
| --- | --- | --- | --- | --- |
| `read_mix` | 2,146 | 1.34 | 0.83; 1.65 | 3 |
| `read_mix` | 2,086 | 1.18 | 0.83; 1.66 | 2 |
| `read_mix` | 2,408 | 1.35 | 0.83; 1.66 | 8 |
| `extra/snapshot_reads` | 3,247 | **3.17** | 0.94; **∞** | 178 |

In the last, 524,754 calls were refused, and 9% of the strict reads had no result. Every trade had one, but 248 were late; the three worst seconds had syncs of 70 to 114 ms. Staleness had a p99 of 165 ms.

### Where the CPU goes

Model-run on 14 cores of a shared host, 6 s of `read_mix.toml` with 120,000 items on a tmpfs, three alternating runs, in µs per trade. These runs compared only a sample of the reads.

| Build | Without reads | With reads | Frames per trade | Median of reads |
| --- | --- | --- | --- | --- |
| 35f793f, which logs reads | 924, 924, 966 | 1,292, 1,287, 1,282 | 7.3 | 1.05 |
| With batched messages | 942, 927, 907 | 1,295, 1,230, 1,168 | 7.8 | 0.83 |

The goal was half of 2,171 µs, and a third of the CPU per read. **Neither is within reach of the read path.** Ten nodes with 400 trades/s each cost over 900 µs per trade without any read, in ticks,
frames and wake-ups. A cached read costs about 55 µs against 62 in the log: the log batches well, and a read of several partitions asks its replicas twice. The profile is flat. Reads add 84 µs per trade in the
coordinator, 96 in execution, 70 in the network and 40 in the API, and no function has over 16. The scenario has no scans, and a stream has no goroutine per call. A real disk adds 570, of which 170 are loads.

- **Go's profiler misled.** It saw half of the CPU without reads and four fifths with them, perhaps because its timer and the node's tick are in phase. `perf` at 997 Hz saw all.
- **Bound requests took frames of their own,** since they were due just before the next vote. They now wait for it, and a coordinator sends its requests every 25th of a round trip. Frames per trade fell from 9.4 to 7.9,
  CPU only from 1,326-1,348 to 1,281-1,355, and the median rose from 0.79 to 0.83.
- Flushing a client's snapshot reads after 1 ms instead of 2 did not change their p99: 9.5 to 12.5 ms against 9.9 to 10.7. It was dropped.

### What made trades and reads late

- **Slow reads filled the API's memory for calls,** and a stream stops reading while it waits for that. With three times the reads, a budget of 192 MiB and a contended disk, trades waited 600 ms in their stream and 10% had no result,
  while the servers used one core each. Reads now have a part of that memory, and a stream with writes refuses their excess. The next run had a p99.99 of 1.35, but also a calmer disk; `api.TestUnansweredReadsDelayNoWrite` isolates the effect.
- **A replica counted as slow long after its pause,** and the reads beyond the budget for the log went through another region. Probes end that at once: in the simulator, pauses of 70 ms gave at most 1.74 round trips instead of 2.59.
  A replica that stays slow is [still a problem](bugs/strict_reads_without_a_local_replica.md), and a read that meets a write during a pause takes up to 2.7.
- `extra/disk_bound.toml`, with two thirds of its data and memory, refused 80% of the reads and no trade. 7% of the trades were late, in seconds with syncs of 60 to 210 ms on the shared disk.

On five saturated cores, an earlier build had 124 reads per trade: 23% of the reads had no result and every trade had one. The slowest took 2.58 round trips, while the load generator was up to 143 ms late.
