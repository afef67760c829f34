# Runs of the fifth release

Five series on new 32-core AMD EPYC virtual machines that ran nothing else, with one virtual disk each. In series 1 to 4, two builds ran alternately.
35f793f is the previous release and 40c0123 the baseline. "Later" is 9c5416e with the fixes after it, of which one line of admission
([a waiting call's delay](bugs/stall_near_capacity.md)) is on a trade's path. Two last fixes, for groups that are blocked, came after all runs.

The **CPU wait** is the time that the virtual CPUs waited for the physical host, over a whole round of scenarios. Ratios are the worst region's p99.99 in each check's window.
Costs are per trade. 35f793f does not report fsyncs. Every invariant held unless a row says otherwise.

## `hot_overload`

Series 1 and 4. About a million of the 2.44 million trades are refused in the burst, by design.

| build | CPU wait, s | before; after the burst | unknown outcomes | no result outside the burst | longest fsync from 13 s on, ms | trades/s | µs | KB to disk; between regions |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 35f793f | 37 | 1.35; 1.98 | 12,305 | 0 | | 38,095 | 409 | 9.6; 3.2 |
| 9c5416e | 3 | 1.25; 2.04 | 11,327 | 0 | 92 | 40,172 | 386 | 9.2; 3.1 |
| 35f793f | 13 | 1.21; ∞ | 1,890 | 1,076 at 15 s | | 40,621 | 384 | 9.6; 3.5 |
| 9c5416e | 1 | 1.23; 2.54 | 778 | 0 | 147 | 42,074 | 366 | 9.1; 3.2 |
| 35f793f | 15 | 1.23; 1.48 | 1,923 | 0 | | 40,728 | 375 | 9.6; 3.3 |
| 9c5416e | 1 | 1.23; 1.92 | 4,040 | 0 | 81 | 41,297 | 368 | 9.1; 3.1 |
| 9c5416e | 19 | 1.26; 4.46 | 18,973 | 0 | 210 | 39,508 | 418 | 9.1; 3.1 |
| later | 18 | 1.24; 1.39 | 19,985 | 0 | 14 | 37,587 | 416 | 9.3; 3.1 |
| 9c5416e | 106 | 1.46; ∞ | 24,175 | 69,388 at 26 to 31 s | 193 | 35,876 | 475 | 9.4; 3.7 |
| later | 26 | ∞; 2.77 | 15,550 | 480 at 1 to 3 s | 103 | 39,428 | 408 | 9.3; 3.5 |
| 9c5416e | 21 | 1.25; ∞ | 18,407 | 15,399 at 29 to 30 s | 260 | 37,848 | 420 | 9.4; 3.4 |
| later | 74 | 1.35; ∞ | 11,443 | 75,946 at 32 to 35 s | 165 | 38,002 | 430 | 9.2; 3.4 |

Every miss of this release coincided with fsyncs of 68 ms or more, where 3 to 15 are usual. The change to admission did not end the refusals.
35f793f did not run on the worse machine of series 4, so these runs do not show whether it refuses there too.

## Against the previous release

Series 2. The three rounds had CPU waits of **1,813**, 10 and 8 s for 35f793f, and 27, 5 and 13 s for 9c5416e. A cell has one figure per round.

| scenario | figure | 35f793f | 9c5416e |
| --- | --- | --- | --- |
| `exchange` | ratio | ∞, 1.53, 1.51 | 1.503, 1.48, 1.47 |
| | no result | 55,399, 0, 0 | 0, 0, 0 |
| | µs | 628, 462, 429 | 507, 476, 490 |
| | KB to disk; between regions | 10.6, 10.2, 10.3; 4.7, 3.2, 3.2 | 9.5, 9.6, 9.7; 3.1, 3.1, 3.1 |
| `calm` | ratio | 1.16, 1.15, 1.16 | 1.19, 1.19, 1.16 |
| | µs | 425, 395, 407 | 464, 448, 449 |
| | allocations | 25, 26, 26 | 31, 31, 31 |
| | KB to disk; between regions | 10.0, 10.3, 10.2; 3.0, 3.0, 3.0 | 9.9, 9.8, 9.9; 2.9, 2.9, 2.9 |
| `pauses` | ratio | 1.49, 1.48, 1.51 | 1.46, 1.47, 1.45 |
| | µs | 476, 403, 403 | 459, 455, 429 |
| | KB to disk; between regions | 10.3, 10.4, 10.4; 3.1, 3.1, 3.1 | 9.9, 9.9, 9.8; 3.0, 3.0, 3.0 |
| `peak_faults` | ratio, 3 to 21 s | 3.10, 2.91, 2.88 | 2.28, 2.23, 2.26 |
| | 21 to 35 s | 3.42, 2.95, 3.25 | 2.25, 2.02, 2.06 |
| | 35 to 56 s | ∞, 3.46, ∞ | 2.496, 3.87, 4.22 |
| | 56 to 90 s | ∞, 2.78, 2.23 | 4.88, ∞, 5.28 |
| | late, of 4.4 million | 57,254, 7,921, 23,824 | 93,358, 133,680, 41,319 |
| | no result | 10,158, 0, 2,557 | 0, 3,220, 0 |
| | longest fsync, ms | | 218, 427, 146 |
| | µs | 298, 260, 259 | 271, 267, 279 |
| | KB to disk; between regions | 9.0, 9.0, 8.9; 3.2, 3.1, 3.1 | 8.6, 8.6, 8.6; 3.0, 2.9, 3.0 |
| `capacity`, not verified | trades/s of 120,000 | 67,533, 66,444, 66,814 | 62,984, 64,519, 63,584 |
| | unknown outcomes | 7,920, 43,922, 52,843 | 99,712, 148,789, 34,876 |
| | longest fsync, ms | | 414, 447, 439 |
| | µs | 337, 324, 323 | 355, 346, 346 |
| | KB to disk; between regions | 9.8, 9.9, 9.9; 3.4, 3.5, 3.5 | 9.2, 9.4, 9.1; 3.8, 3.7, 3.4 |

The losses in CPU time, in capacity and in the last window of `peak_faults` were not traced.

## Against the baseline, on a contended host

Series 3. Each round ran `exchange`, and then its other scenarios with the later build. The baseline collapses under this scenario: most of its trades are `UNAVAILABLE`.

| CPU wait, s | build and scenario | ratios | no result | trades/s | µs |
| --- | --- | --- | --- | --- | --- |
| 2,421 | 40c0123 `exchange` | ∞ | 682,898 | 444 | |
| | `slow_nodes` | ∞, ∞, ∞ | 64,980 | 13,440 | 938 |
| 2,771 | later `exchange`; etcd 1 | ∞ | 15,749 | 19,505 | 610 |
| 1,876 | 40c0123 `exchange` | ∞ | 658,934 | 1,128 | |
| | `growth`: **a change of the groups did not end in time**; the other invariants held | ∞, ∞ | 47,226 | 19,534 | 812 |
| 621 | later `exchange`; etcd 2 | 1.52 | 0 | 19,955 | 567 |
| | `extra/fee_account` | 1.31 | 0 | 50,091 | 305 |
| 110 | 40c0123 `exchange` | ∞ | 624,778 | 2,104 | |
| | `skewed_data`, with fsyncs of up to 100 ms | 2.08 | 0 | 20,005 | 622 |
| 1 | later `exchange`; etcd 3 | 1.47 | 0 | 19,955 | 482 |

## The later build alone

Series 5, one run each. A second `slow_nodes` and two more comparisons with etcd were planned, but did not run.

| CPU wait, s | scenario | ratios | no result | longest fsync, ms | µs |
| --- | --- | --- | --- | --- | --- |
| 349 | `growth` | 1.88, ∞ | 64,271 at 50 to 59 s | 258 | 781 |
| | `slow_nodes` | 1.50, 1.83, 1.99 | 0 | 63 | 715 |
| | `exchange` | 1.503 | 0 | 20 | 502 |
| 620 | `cold_data` | ∞ | 94,783 | 144 | 517 |
| | `jitter_pauses`, and then the interfaces | 1.65 | 0 | 39 | 534 |
| 38 | `returns` | 1.71, 1.53, 1.51, 1.39, 1.17 | 124,465 during the region's loss | 53 | 302 |
| | `faults` | 1.19 | 19,036: 453 at a partition's start, the rest at the crash of all nodes | 10 | 935 |
| 2,083 | `peak_faults` | ∞, 2.41, ∞, ∞ | 85,223 | 440 | 327 |
| | `extra/snapshot_reads` | 3.31; ∞ for strict reads; an infinite p99 and a p99 staleness of 177 ms for snapshots | No trade | 152 | 3,466 |

The store's benchmark ran between `faults` and `peak_faults`, with a CPU wait of 175 s; [the manual](../docs/performance.md#uncached-data) has its figures. Why it fell behind was not traced.
Its memory flags may differ from those of the third release's run, so the two do not show a regression.

## Against etcd

Debian's etcd 3.4.23, and 30,234 trades. The ratios of region 0 were not kept in runs 1 to 3, so theirs are the worst of the other four regions.

| run | CPU wait, s | etcd: p50, p99, p99.99 | late; no result | Forestamp: p50, p99, p99.99 | late |
| --- | --- | --- | --- | --- | --- |
| 1 | 2,771 | 2.15, ∞, ∞ | 10,932; 1,488 | 1.16, 1.36, 1.58 | 0 |
| 2 | 621 | ∞, ∞, ∞ | 29,925; 7,890 | 1.12, 1.18, 1.43 | 0 |
| 3 | 1 | 1.34, 2.72, 4.45 | 393; 0 | 1.12, 1.16, 1.43 | 0 |

## Figures of earlier releases that were not measured again

They left the manual, and still explain a limit. [The third release's runs](third-release-runs.md) have the commits.

- One store of 40 GB at 30,000 trades/s took 110 to 116 µs, 1.3 disk reads and 5.0 to 5.4 KB of writes per trade, and 1.47 to 1.59 times its live data; one of 4 GB took up to 1.68 times.
- One group on five machines, with 5 GB in rows of 1 KB: `backup` ran at its default rate, 101 MB/s; `restore` and `import` from one region at 40 to 45, where the slowest link carried 44; and
  the benchmark's load from five regions at 73 to 94, against a target of 100. With 12 groups and 1 GiB per node, that load reached only 30 to 42 MB/s per group.
- A replica caught up at 7.6 times the write rate with cached data, and at about three times with uncached data, against a target of five.
- `extra/disk_bound` requires that 10% of the reads complete: 11% to 17% did in five runs, but 6% to 9% in three on a disk of 190 MiB/s.

On ten separate machines, the third release had these figures, of which † marks those of its earlier builds.

| scenario | phase | target | p99.99 of each run |
| --- | --- | --- | --- |
| `returns`, with every invariant | a node crashes | 2.5 | 1.72, **2.80**, 1.82 |
| | it returns | 2.25 | 1.83, 1.75, 1.67 |
| | a region is lost; the other regions | 2.5 | 1.43, 1.96, 1.66 |
| | it returns; the other regions | 2.5 | 1.45, 2.05, 1.72 |
| | afterwards | 2.0 | 1.42, **2.11**, 1.74 |
| `extra/maintenance`†, all five regions | rolling restart | 2.5 | **4.07**, 1.92, **3.04** |
| | a region is stopped; its clients use fallback endpoints | 2.5 | 2.36, **2.64**, **2.57** |
| | it returns | 2.5 | 2.14, 2.10, 2.25 |
| `cluster/cold_steady`†: 10.7 GB per node in 1 GiB, invariants not checked | first 10 minutes | 2.5 | **5.26** |
| | next 10 minutes, with a rebuild of 129 s | 2.5 | **∞** |

`cold_steady` completed 29,934 trades/s with a median of 1.17 and flat memory. Its late trades, 0.28% of all, fell in 40 of its 1,200 seconds.
With cached data, a node† is healthy 5 s after its start if it was down for 8 s, and after 91 s if it was down for 10 minutes.
