# Time and ranges in transactions

## Problem

A complete exchange written against the fourth release needed a workaround for five jobs. A purchase that was retried after its listing had expired committed.
An auction needed a process that deleted a key on time. A history needed inverted timestamps to list the newest rows first. An inventory limit needed a counter.
And a cursor over timestamped keys lost rows, because an earlier timestamp can commit later.

## Choices

**Time is that of the attempt's slot.** A clock read at the coordinator would be stale by the retries and restamps of the call, and one read at a replica would differ between
replicas. The slot is already agreed, and is what the response reports. It costs no bytes in the program: `Program.SetPosition` adds it after decoding.
There are two callers, execution and the evaluator. The serial model detects the omission in the evaluator.

**One program flag** selects all new fields, and one flag in the kind byte of an operation selects its options in the digest. Other requests keep their bytes in both.
The first step no longer identifies the partition that stores the result, because a condition on time has no key, so an extended program states whether that is a scan's.

**A count is a scan that keeps no rows.** Evaluating it from a scan of keys would have put up to 10,000 keys into the report for every other group, and would have been wrong: a
scan ends at 1 MiB, which 257 keys of 4 KiB reach. The report now holds one bit. The bounds of a request may total 10,000, since no read allowance sees this work.

**Rows of `keys_only` have no version.** The plan was to omit only the values. But a row's version is stored in its row file, and the index holds only an address,
so a version costs the same read as the value.

**An appended key is an ordinary key once the program is decoded.** Queues, records, catch-up and the change feed needed no change. Its partition is known beforehand, because the hash tag
precedes the position. A request may not name a key that could equal it, since two entries for one key in a program would hide each other's writes.

**The history checker uses positions** for counts and for rows without versions, as neither shows a dependency. It bounds the keys that existed at the position from below and
above; calls with an unknown outcome widen the bounds. These checks count as partial. The serial model of execution checks both exactly.

[DeletePrefix](delete-prefix.md) came later.

## Measurements

The machine had a load average of about 200 on 32 cores, so these show only large ratios.

Server CPU per call in µs, one run of `BenchmarkInterfaces` on one node, with values of 64 bytes:

| request | stream | unary gRPC | HTTP |
| --- | --- | --- | --- |
| put | 18 | 56 | 84 |
| put with a bound on time | 14 | 68 | 106 |
| append | 20 | 58 | 94 |
| scan of 10 rows | 60 | 114 | 138 |
| the same in reverse | 70 | 104 | 144 |
| count of 10 | 28 | 62 | 100 |
| scan of 1,000 rows | 2,200 | 2,220 | 2,820 |
| the same in reverse | 3,000 | 3,020 | 3,600 |
| the same with keys only | 1,080 | 1,180 | 1,180 |
| count of 1,000 | 740 | 720 | 800 |

Seconds for 10,000 rows of 4 KB just imported into five regions without delay, in three runs:

| | command line | Python |
| --- | --- | --- |
| scan | 1.14 to 1.18 | 1.67 to 1.74 |
| reverse | 1.07 to 1.13 | 1.63 to 1.68 |
| keys only | 0.05 to 0.06 | 0.68 to 0.80 |
| count | 0.04 | |

A trade pays 16 more bytes of memory for each operation and for each output, and a few branches. In three alternating runs, decoding its request took 844 to 886 ns before and 816 to 1,106 ns
after, and encoding its response 543 to 564 and 480 to 580 ns, without allocations. Its program and its stored result are unchanged.

## What failed

Four of the first 1,000 seeds failed in the simulator's check of the change feed. None was a fault of the product: the check assumed that every replica ends with a store, and that the first region's has all writes.
