# Collections that keep up

## Problem

With the trades of `cold_data` at 30,000 per second and a tenth of the data as memory, one store grew to 2.2 times its live data in 200 s, and the cause was unknown.

## Trace

A temporary build timed the parts of each collection, on a virtual machine with 8 cores and a disk of its own. The writes made about 30 MB of garbage per second.

| collection | duration, s | of that: scan; copy; commit | million keys | garbage in its victims, MiB | garbage at its end, MiB |
| --- | --- | --- | --- | --- | --- |
| 1 | 28 | 16; 4; 6 | 5.6 | 229 | 2,214 |
| 2 | 45 | 32; 5; 8 | 6.5 | 296 | 3,184 |
| 3 | 79 | 59; 8; 13 | 7.8 | 769 | 4,563 |
| 5 | 82 | 65; 6; 11 | 11.3 | 1,514 | 6,634 |

**I had expected the copies or the pacer to be the limit, and neither was.** A collection frees nothing before it has passed all keys. That scan took 3 to 8 µs per key, under half of it CPU time:
one goroutine merged 40 to 120 sublevels, and waited for each uncached block behind 32 readers of rows. Receipts add keys and few bytes, so each pass was longer than the last.
A collection also freed only half of the garbage above its limit, so it could keep pace only once that excess was twice what arrived during a pass.

## Options

| option | result |
| --- | --- |
| Free the whole excess, and nothing else | By arithmetic 2.2 in place of 2.4 times, because the added copies lengthen the pass. Not run by itself. |
| **That, and up to four key ranges at once** | Passes of 9 to 33 s. See below. |
| Also divide each flush into four tables, so that compactions of level 0 can run side by side | 1.95 at most and 22,200 trades/s, against 1.89 and 26,800 on the same machine. Not kept. |
| Independent collectors, each with its own commits | Each commit waits for a flush, which holds its mutex for half of the time. The lanes therefore step together and share one commit. |
| Read the victims, and look up each row | A dead row has no entry in the point index that proves it dead, so each would cost a seek in the ordered index. |
| Delay flushes above a hard limit of garbage | It turns free disk space into refused trades. A disk that is short of space already does that. |

The first version ran the lanes together whenever the pacer did not make the collection wait. `cold_data` then failed three runs of three on a quiet host, shortly after its first collection began.
I blamed the lanes, and made them take turns until the garbage is 1.5 times its limit. [The build without lanes fails there too,](bugs/cold_data_refusals.md) so that guess was at most partly right. The rule stays, because it leaves a store that keeps up as it was.

## Results

`storagebench` with `-scale 0.7 -rate 30000 -memory-mib 256 -page-cache-mib 128 -windows 8 -window 50s`, once per build on each of three shared machines. A and B ran the first version, and C the final one.
The space includes the ordered index, and the stored results of 300 s.

| machine | build | space ÷ live data after each 50 s | mean trades/s | CPU per trade in the last 50 s, µs |
| --- | --- | --- | --- | --- |
| A | before | 1.58, 1.94, 2.13, 2.20, 2.53, 2.57, 2.48, 2.69 | 23,400 | 181 |
| A | after | 1.53, 1.71, 1.74, 1.98, 1.85, 1.96, 1.83, 1.82 | 22,500 | 222 |
| B | after | 1.52, 1.62, 1.86, 1.84, 1.82, 1.77, 1.83, 1.89 | 26,800 | 160 |
| B | before | 1.58, 1.94, 2.17, 2.29, 2.59, 2.51, 2.71, 2.51 | 22,700 | 170 |
| C | after | 1.42, 1.84, 1.78, 1.85, 1.78, 1.83, 1.90, 1.87 | 21,500 | 237 |

The size now levels off after 150 s. More passes cost CPU time, a fifth more per trade on A; on B the machine's drift hides it. Each lane holds a few MiB, so a lane needs 64 MiB of the budget.

**Neither build holds 30,000 trades/s.** The write buffer of this budget is flushed about twice a second, compactions of level 0 fall behind, and flushes wait for them.
That wait is also what bounds the garbage when the store is saturated. No rule limits garbage by itself: a store whose collector gets no CPU time while its flushes do still grows until its disk is short of space.
