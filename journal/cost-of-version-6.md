# What the fixes of version 6 cost

**Question.** The fixes add checksums in memory, a hash of each replaced state, kept prior states for snapshot reads, and a wait for the slot of a strict read's arrival. Measured alone on a loaded host, some took
4 to 6% of the CPU of their component. Do they show in a whole trade?

**Method.** `calm.toml`, 20,000 trades/s on 15 nodes of one 32-core host, with 6b63c96 and 969a730 in turn. Every run held all invariants.

| Build | CPU per trade, µs | Median ratio | p99.99 | p99.99 of reads | Disk bytes per trade | Checks |
| --- | --- | --- | --- | --- | --- | --- |
| 6b63c96 | 472 | 1.038 | 1.169 | 2.03 | 9,860 | Pass |
| 969a730 | 494 | 1.039 | 1.160 | 2.01 | 9,898 | Pass |
| 6b63c96 | 489 | 1.038 | 1.194 | 2.02 | 9,896 | Fail; the failed check was not recorded |
| 969a730 | 462 | 1.034 | 1.142 | 2.01 | 9,942 | Pass |
| 6b63c96 | 435 | 1.033 | 1.138 | 2.03 | 9,801 | Pass |
| 969a730 | 511 | 1.059 | 1.720 | 2.25 | 9,730 | Fail; its virtual CPUs waited 613 s for the host, against at most 14 s in the others |

**Result.** The median CPU per trade is 5% higher, which is within the spread of either build, so three pairs neither show nor exclude a cost of that size. Latency is unchanged in the undisturbed runs.
`first_trades.toml` passed three of three with both 6b63c96 and 4a09889, at 688 to 790 and 713 to 741 µs per trade. The new build failed its latency checks twice on a host whose other work took 18 cores in the run that recorded it.
Capacity, uncached data and separate machines were not measured.
