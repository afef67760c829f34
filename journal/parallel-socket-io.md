# Socket I/O outside the tick

## Problem

In the [collapse on 30 servers](thirty-servers.md#third-set-of-machines), nodes received 150 to 250 MB/s, and the network, ordering and coordinator steps
took 80 to 125% of a second while half of the cores were idle. Those steps include the writes, and the tick's reads come on top.

`BenchmarkTick` has one node exchange a frame with each of its nine neighbors, with TLS. At 216 KiB per tick, reads and writes each took about 1.2 ms per MB,
so 220 MB/s each way occupy half of the thread. Of a profile of both ends, system calls were 30%, AES 24%, and copying and clearing 8%: no single cost could be removed.

## Options

The caller's time in µs per MB, three alternating runs each, on three cores of a busy host with `GOMAXPROCS` 5. A fork had a goroutine per 48 KiB.

| KiB per tick | serial writes | writes in parallel parts | **one sending goroutine** | serial reads | **reads in parallel parts** |
| --- | --- | --- | --- | --- | --- |
| 144 | 1,387; 1,396; 1,236 | 1,758; 1,586; 1,865 | 436; 267; 411 | 1,474; 1,540; 1,382 | 1,459; 1,428; 1,543 |
| 216 | 1,135; 1,075; 963 | 1,329; 1,194; 1,252 | 269; 135; 363 | 1,080; 1,096; 846 | 969; 824; 867 |
| 432 | 914; 782; 733 | 904; 859; 818 | 198; 264; 202 | 932; 807; 728 | 692; 677; 599 |
| 864 | 866; 961; 962 | 953; 930; 735 | 200; 189; 200 | 797; 692; 705 | 608; 573; 456 |

- **Writes in parallel parts were the first guess, and gained nothing.** A batch's local frame must leave before the remote ones, so a step needs two forks of four or five peers.
  Each has about 100 µs of work, and workers start 40 µs apart.
- **One sending goroutine** needs no join, and keeps the order of all frames. The caller pays for a copy and a wake-up. It takes frames from 16 KiB, and any that follow while it is
  busy. Its queue holds 32 frames, so at most 17 MiB of copies, and the caller waits when it is full. It kept its gain while other processes saturated the same cores: 368 against 1,365 at 216 KiB, in one run.
- **Reads in parallel parts** gain 15 to 30%, and only with idle cores. On saturated cores they took 1,490 and 2,276 against 1,228 at 216 KiB, and broke even at 432.
  So a fork now needs 96 KiB per goroutine, by the size of the previous poll. A node at 70 MB/s forks only after a stall.
- **A goroutine that reads ahead of the tick** should remove more, and was not built. It needs a wake-up per frame and another queue, and the tick would still wait for it,
  because ordering must have every frame that arrived before the tick.

## Result

Both changes, with the final thresholds, in µs per MB:

| KiB per tick | writes before | after | reads before | after | CPU of the process before | after |
| --- | --- | --- | --- | --- | --- | --- |
| 9 | 14,004; 13,255; 12,881 | 14,937; 13,416; 12,114 | 8,550; 8,110; 7,713 | 9,217; 7,918; 7,639 | 34,871; 34,481; 31,808 | 36,315; 33,147; 31,491 |
| 72 | 2,312; 2,393; 2,097 | 2,514; 2,332; 1,997 | 2,434; 2,529; 2,243 | 2,583; 2,375; 2,124 | 6,379; 6,492; 5,853 | 6,791; 6,289; 5,913 |
| 216 | 1,191; 1,266; 1,102 | 239; 220; 238 | 1,446; 1,349; 1,292 | 1,125; 1,065; 972 | 3,306; 3,290; 3,033 | 4,040; 3,830; 4,174 |
| 432 | 961; 909; 829 | 202; 233; 225 | 1,082; 943; 849 | 707; 717; 618 | 2,440; 2,239; 2,017 | 2,732; 2,771; 2,822 |
| 864 | 1,175; 1,073; 953 | 207; 185; 187 | 860; 754; 691 | 611; 563; 465 | 2,228; 2,045; 1,849 | 2,176; 2,214; 2,371 |

From 216 KiB the thread's time halves, **for about a quarter more CPU time in the transport**. Most of what remains is reading.

Three servers with TLS on the same cores took 2,000 puts of 8 KB per second, all through one. Its network steps took 3,948, 3,577 and 4,078 µs per MB sent before, and 1,951, 2,060
and 2,254 after. Its CPU time was 3.3 to 4.0 s before and 3.4 to 3.8 after. The p99 latency was 20, 27 and 37 ms before, and 24, 15 and 44 after.

The benchmark uses loopback and equal frames, and nothing here ran on 8 cores. The metric of the network role's steps no longer includes the writes of large frames.

## Decision

**Not kept.** On [30 servers](thirty-servers.md#rolling-restarts) it refused 5.1% of the trades against 8.5% in one pair of runs, for 8% more CPU time, and 6.6% on better machines. So it does not prevent the collapse,
in which execution is the limit too. 892742d and 7108c13 add it, with `BenchmarkTick`, and 172f2ab removes it.
