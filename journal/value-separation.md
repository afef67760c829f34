# Three stores under a memory limit

## Problem

An uncached key cost 160 µs where one disk read costs 25. The [first comparison](storage.md) had missed that, because its page cache
was unlimited. This one compares format 2, Pebble's value separation and [row files](row-files.md). **Row files were chosen:** they alone
sustain 15,000 trades/s. Their price is slower erasure and replica comparison.

Value separation landed as a857475 and was removed in fbe774f.

## Method

    go test ./internal/testkit/storagebench -bench . -benchtime 1x -timeout 0 -windows 6
    ... -scenario ../../../scenarios/capacity.toml -scale 0.33 -rate 40000 -windows 1 -window 90s -page-cache-mib 0    # cached

The benchmark loads the 5.3 GB of `cold_data.toml`, offers 15,000 trades/s for six minutes and checks every item that it reads. A cgroup
allows 512 MiB for storage and 192 MiB of page cache. Each of three 6-core virtual machines ran the three stores in a different order,
and a cell is the range of those runs. One machine was up to half as fast as the others, so CPU times vary far more than counts. The
last column is a later build on the two faster machines. Trades are the mean of the last three minutes, and the other phases follow them.

| | target | format 2, fbe774f | value separation | row files, 3b6c7cb | row files, 0adec01 |
| --- | --- | --- | --- | --- | --- |
| trades/s | 15,000 | 3,800 to 7,100 | 7,400 to 9,400 | 15,000 | 15,000 |
| µs of CPU per trade | | 513 to 854 | 382 to 465 | 152 to 202 | 134, 154 |
| µs of CPU per uncached key | 40 | 348 to 722 | 266 to 355 | 29 to 51 | 29, 39 |
| disk reads per uncached key | 1.3 | 1.65 to 2.13 | 1.85 to 2.56 | 0.98 to 1.01 | 0.98, 0.99 |
| KB read per uncached key | | 36 to 56 | 17 to 19 | 6.1 to 6.7 | 5.9, 6.0 |
| disk reads per absent key, at most | 0.02 | 0.003 | 0.004 | 0.004 | 0.002 |
| KB written per trade | 4.5 | 8.0 to 8.7 | 4.8 | **4.6 to 4.9** | **5.0** |
| space ÷ live data at the end, stored results included | 1.6 | 1.39 to 1.74 | 1.63 to 1.88 | 1.53 to 1.59 | 1.49, **1.62** |
| compaction debt at the end, GiB | | 6.5 to 9.3 | 5.3 to 7.6 | 1.0 to 1.1 | 1.0 |
| wait for a slot's keys at p99.9, ms | | 77 to 171 | 76 to 99 | 4 to 17 | 3, 5 |
| load, MB/s | | 219 to 332 | 90 to 100 | 162 to 275 | 312, 343 |
| µs of CPU per scan of an inventory | | 1,330 to 3,850 | 710 to 1,610 | 590 to 1,630 | 660, 750 |
| snapshot copy, MB/s | | 137 to 210 | 34 to 193 | 145 to 290 | 211, 259 |
| start, ms | | 80 to 147 | 80 to 177 | 66 to 126 | 79, 114 |
| trades/s in the next 15 s | | 1,600 to 3,000 | 1,800 to 11,900 | 3,200 to 15,000 | 7,000, 10,500 |
| checksums, CPU seconds per GB | | 4.4 to 9.5 | 21 to 42 | **6.8 to 17.4** | **11.2, 12.2** |
| erasure, CPU seconds per GB | | 12 to 16 | 22, 44, one timeout | **27 to 41** | **24, 25** |
| cached: µs of CPU per trade | | 33 to 38 | 70 to 146 | 25 to 51 | 32, 33 |

Only row files reached a steady state. The debt of the other two grew throughout, so their figures would be worse after longer.

### Size

One run of 0adec01 at each size on a 32-core host, at 30,000 trades/s, with budget and page cache together a tenth of the data. The ranges
cover the intervals in which collections ran: the last two of 45 s, and the last four of 60 s.

| data | µs per trade | reads per trade | KB written per trade | µs per uncached key | space ÷ live data |
| --- | --- | --- | --- | --- | --- |
| 4 GB | 102 to 109 | 1.34 to 1.43 | 4.5 to 5.1 | 23 | 1.56 to 1.68 |
| 40 GB | 110 to 116 | 1.27 to 1.33 | 5.0 to 5.4 | 25 | 1.47 to 1.59 |

## Value separation

Pebble does not separate the values of ingested tables, so a flush became one batch through the memtable. The key filter was enabled
for this data size. Each setting ran once, on a 4-core machine of its own; trades are those of the fourth minute:

| setting | trades/s | µs per trade | µs per uncached key | reads per uncached key |
| --- | --- | --- | --- | --- |
| format 2 | 5,400 | 475 | 282 | 1.57 |
| **values from 100 bytes, 30% block cache, reference depth 100** | 7,000 | 360 | 181 | 1.50 |
| 48% block cache | 7,000 | 355 | 163 | 1.46 |
| 40%, depth 1,000, a base level of 4 GiB | 7,000 | 362 | 130 | 1.58 |
| 40%, depth 1,000, values from 40 bytes, four times the compaction rate | 4,900 | 438 | 200 | 1.12 |

The wrong guess was that a tree of keys alone would stay in memory and be cheap to search. Seeks still took 41% of the CPU and fetching the
value 20%. Pebble does not rewrite a blob file to erase a value either, so erasure passes had to force that. The commit is a prototype:
at least four storage tests fail or hang on it, and one run ended in the [panic of a canceled compaction](row-files.md#failures-and-wrong-guesses).

Badger 4.9.6 ran once as a reference, on 4 cores with the same data and limit, without readahead, and without our row cache, vote log or
records. It completed 6,400 trades/s at 366 µs, the generator included, and an uncached key cost 84 µs and 1.29 reads. That code was not kept.

## The vote log and the slot records

Together they took 2.05 KB per trade on a server at 5,000 trades/s. A record holds the moved item once, about 1 KB. Leaving it out would
make a catch-up read every moved item from its own disk, so that was not built. With several groups, an item that moved within one group was
also in that group's report, and so twice in its record. Reports now omit such a value; that gain was not measured.
