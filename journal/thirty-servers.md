# Thirty servers

## Questions

On one host all nodes share one disk and 32 cores. `peak_faults` there is late mostly while a crashed node's catch-up slows the fsyncs
of all others, and `capacity` is bound by that disk at 53,000 trades/s. One host therefore cannot answer these:

1. With a disk and 8 cores per server, does an aged store hold 180,000 trades/s, run after run?
2. Which step is late during the faults of `mission_faults`, when a catch-up no longer shares a disk with its peers?
3. Which resource limits the rate?

The cluster has 30 servers, because the chance that some server is slow, and the number of groups per trade, depend on the size.

## Setup

Six groups in five sites with the round trips of `scenarios/cluster/mission.toml`, and one load machine per site. Each is a virtual machine with 8 AMD EPYC cores.
TLS is on, the memory budget is 2,048 MiB, wall clocks are up to 47 ms wrong, and the kernel has the settings of the manual. **Links are tunnelled in user space, and the
machines are shared and were not selected.** A script on each server applied the scenario's events, with SIGKILL for a crash. Each row is one run,
and no run in the first two sets checked the invariants.

## First set of machines

The servers lost 1.5 of their 8 cores to other tenants on average, and five of them 3 to 4.4, which was two thirds of the time that they asked for.
Some lost 2.5 cores while nearly idle. Steps of 90,000, 135,000 and 180,000 trades/s, on 08516013:

| variant | late at 135,000, of 2.0 million | late or without a result at 180,000, of 3.6 million | µs per trade | KB to peers |
| --- | --- | --- | --- | --- |
| as it is | 132,595 | 965,233 | 470 | 19.7 |
| without hot accounts | 50,992 | 1,061,217 | 437 | 18.8 |
| each server confined to 4 cores | 564,050 | 2,205,503 | 517 | 25.2 |
| the five worst servers stopped | 114,633; 539,779 | 2,017,056; 2,485,267 | 421; 456 | 20.0; 21.3 |

100 s at 180,000 left a fifth of the trades without a result. The previous release, 35f793f, also left trades without a result from 135,000 on; its run was cut short.

- **Wrong guesses.** Hot accounts were not the cause. Fewer cores should have meant fewer wake-ups of halted virtual CPUs, and were worse. So was treating the slowest servers as down.
- **At 135,000 most late trades had waited for admission,** with no group congested. See [load that moves between coordinators](demand-shares.md#load-that-moves-between-coordinators).
- **Overloaded nodes asked for copies of all frames.** See [the budget for copies](packet-loss.md#a-budget-for-copies).
- **Two threads are the limit.** At 140,000 trades/s execution was busy half of the time, and 70 to 90% where cores were stolen. Network, ordering and the coordinator
  share one thread, and together took about 65%, half of it in proportion to the bytes.

## A model of shared servers

Nodes that are evenly slow or down do not reproduce this in the simulator: with five of them at 160,000 trades/s, no trade exceeds 1.61 after the onset.
Random stalls of every thread do. `TestRandomStallsOnEveryServerKeepTheContract` gives each node the stolen share that was measured, in stalls with a median of 4 ms and up to 100.
At 80,000 trades/s with twice the cost per attempt, a third of the nodes count as slow at any time. Two seeds each:

| variant | bytes per trade | p99 | p99.99 |
| --- | --- | --- | --- |
| no stalls, one seed | 5,331 | 1.12 | 1.16 |
| stalls | 10,259; 11,313 | 1.83; 1.82 | 2.23; 2.12 |
| the second route of a batch in the column of its group, which saves a hop | 10,297; 11,170 | 1.91; 1.84 | 2.21; 2.17 |
| no copy of a result for the second standby while the first and the coordinator are healthy | 10,977; 11,022 | 1.88; 1.84 | 2.22; 2.11 |
| only attempts in queues of 16 or more are shared with the evaluator | 11,547; 11,745 | 2.67; 2.20 | 4.94; 2.92 |

None of the three was kept. The excess is mostly results from more regions (0.7 KB become 2.5) and reports of substitutes (0.6 become 2.3), which are what holds the tail.
The model has no limit on bandwidth and gives each role a core, so it shows the amplification, but not the collapse.

## Second set of machines

Two servers of one group lost 5 cores each, and the rest 0.7 on average. The build has the new admission, and counts bytes by kind of message. One store, in this order:

| load | result |
| --- | --- |
| steps to 180,000, 50 s | p99.99 4.02, and no refusal. 5,995 trades were late in 0.3 s in which the group with the two slow replicas decided 330 ms late, and 13 others. |
| `mission_faults` with a restart per group every 10 s, by mistake, instead of every 20 | 4.1 until the region's loss, and 4.2 in the other regions until the restarts; under 100 late trades in the pauses. The restarts left 18% without a result. |
| 180,000 for 100 s | **p99.99 1.93, none late.** 280 µs, 9.5 KB to disk and 12.1 KB to peers per trade: 7.5 of batches, 2.7 of reports and 1.0 of results. 4.5 KB crossed regions. |
| steps of 15 s to 360,000 | 4.2 at 220,000, nearly all of it at the step. Refusals from 260,000. About 290,000 completed per second at 360,000, and 180,000 held again 5 s later. |

The two sets differ in their machines as well as in their builds, so the gain of the admission change is not isolated.

- **A restart took over 10 s:** 2 to 4.5 to stop, up to 5.5 to start, and then a catch-up that gained under 1 s per second. Up to three replicas of a group were then absent or slow.
- **The returning region copied snapshots after 20 s.** The file systems report 252 GB, most of it reserved. Their 19 GB of free space counted as under a tenth, so nodes kept the least records.
  The size now excludes reserved blocks.

## Third set of machines

Do the faults hold with [faster restarts](rolling-restart.md) and retained records? And does an earlier substitution of a slow replica lower the calm tail,
whose slowest trades waited about 113 ms for execution? One host never reaches the volume of reports at which the threshold of 150 ms applies.

The servers lost 0.6 cores on average, and at any time three to seven lost 1 to 4. Two load machines lost up to 4.8 for a while. One store on fe793b1c, in this order:

| load | p99.99 | result |
| --- | --- | --- |
| 180,000 for 50 s | 1.83 | None late; 292 µs per trade |
| `mission_faults`: pauses, and a node's crash and return | 1.93 | None late |
| The same run: a region's loss and return, in the other regions | 3.24 | Every trade had a result. The region was healthy 8 to 12 s after its start, from records. |
| The same run: the rolling restart | ∞ | 0.7% without a result, all from 176 to 179 s. Three of the other five rounds had 475 to 15,894 late trades. |
| 180,000 for 50 s, with a substitution after 60 ms of lag | 1.89 | None late. The change probably had no effect; see below. |
| 180,000 for 50 s | 2.83 | 820 late trades of one region, in 0.1 s in which its load machine lost 4.8 cores; 1.61 to 1.82 elsewhere. 328 µs per trade |

Only `mission_faults` was verified: money, items and receipts over the whole run, and the history of its first 20 s. Checksums were not compared.

- **A restart now takes 5 to 9 s** from SIGTERM to healthy on most servers, and 13 and 21 s on two that had lost cores.
- **The collapse at 176 s.** Five servers were absent and about seven slow. The others then received 150 to 250 MB/s instead of 70, and their network, ordering and coordinator steps
  together took 80 to 125% of a second, while half of the cores were idle. Votes became late, and the groups counted as congested. Redundant traffic has no common budget,
  and one thread carries all of it.
- **The threshold of 150 ms was a wrong guess.** It applies from 35 MB/s of reports per node, and these nodes made about 14. So every slow replica had two substitutes at once,
  as on one host, which is part of the traffic in the collapse. The run with 60 ms in effect repeated the others.
- **The episodes at 102, 135 and 216 s** were waits for execution and reports in all regions, with votes in later phases. They were not traced further.

## Fourth and fifth sets of machines

1. Does the network's per-byte work on other threads prevent the collapse of the rolling restart? Does a lower threshold for a high volume of reports?
   One host cannot offer a node 250 MB/s and idle cores at once.
2. Do three consecutive, verified runs on one store hold the target?
3. On ten servers: does `cold_steady` hold with the paced background work? On one host all nodes share one disk.

### Rolling restarts

The fourth set lost 1.2 to 1.7 cores per server on average, and refused trades at 180,000 per second before the first restart. One store, on cf74faa, in this order:

| variant | length | refused | late or without a result | µs per trade | KB to peers |
| --- | --- | --- | --- | --- | --- |
| as it is | 140 s | 6.3% | 21% | 397 | 19.6 |
| [socket I/O on other threads](parallel-socket-io.md), and a high volume from 512 KiB in place of 2 MiB | 140 s | 7.5% | 27% | 406 | 16.7 |
| as it is | 72 s | 8.5% | 27% | 417 | 18.9 |
| socket I/O on other threads | 72 s | 5.1% | 24% | 452 | 20.3 |
| both changes | 72 s | 9.2% | 33% | 447 | 16.9 |

**Neither change was kept.** The lower threshold saves 10 to 15% of the bytes, and makes more trades late. The socket change's one better run also lost less CPU time, and on the fifth set
it still refused 6.6%. Most late trades waited for execution or a remote result, not for the network's thread. Five further runs were spoilt by errors in the script that restarted
the servers, so no variant has three.

### Ten servers with uncached data

`cold_steady` ran twice, on different machines with 24 GB of free space each, a memory limit of 1 GiB, a budget of 768 MiB and 1 GiB of retained records.

- **On 9c5416e** the first region's trades all had a result for 820 s. One source of the rebuild then had fallen behind and needed a snapshot too, for a reason that was not traced,
  and [the other three filled their disks](bugs/snapshot_without_records_keeps_sources_full.md). The run never printed its report.
- **On 2d0e728,** not verified, p99.99 was 1.70 before the rebuild and 1.90 from its start, and none of 35.9 million trades exceeded 2.5. The copy took 90 s and the catch-up 35.
  Its sources did not run short of space, so this run does not test that fix.

### Three runs on one store

The fifth set lost 0.2 to 0.6 cores per server, and some of its processors lacked AVX-512. One store on 2d0e728, in this order:

| load | p99.99 | without a result | µs per trade | KB between regions |
| --- | --- | --- | --- | --- |
| 180,000 for 100 s | 1.63 | none | 331 | 4.1 |
| the same | ∞ | 0.63%, from 61 to 70 s | 372 | 5.1 |
| the same | ∞ | 0.69%, from 79 to 82 s | 366 | 4.6 |
| `mission_faults` | ∞ in each window | 1.7% until 54 s, 2.4% around the region's return and 4.6% during the restarts, in the worst region | 411 | 5.9 |
| `mission_faults` at 120,000, with hot accounts at 6,000; not verified | 3.11, 3.45 and 3.83 | none in its checks | 460 | 4.7 |

The first four kept money, items and receipts. Their histories were checked for the first 10 or 20 s, and the replicas' checksums were equal after the fourth.
In the last, the worst region's load machine lost 3.8 of its 8 cores. The three other regions that were never down had 1.93 to 2.39 over the whole run.

- **The margin at 180,000 is too small.** Execution is busy for 61% of the time without a fault. Once several nodes count as slow, four to five times as many attempts are shared with
  evaluators, and that work falls on the nodes that were still in time. Seconds of refusals follow a disturbance of a few hundred ms.
- **The second run's episodes** began when eight servers lost 2 to 4.6 cores at once. **The third's had no such cause:** only one server lost over 1.6 cores. Its onset is not traced.
- **`mission_faults` did worse than on the third set,** with less stolen time. Its store was older and its processors differed, and the two were not separated.
- **A bulk load from one region sometimes ran at 0.5 to 1 MB/s** instead of 10 to 15, for 80 to 200 s: in three runs, each the first after a start of all servers. The servers logged nothing. That is about one batch
  per round trip, which is the rate of a [congestion window](loading.md) at its minimum. The cause is not traced.
