# Runs of the sixth release on one host

**Question.** What do this release's fixes cost against the fifth release, 6b63c96 (old)?

**Method.** Old and new ran alternately on a 32-core AMD EPYC host, old first, each with its own load generator and client: `./forestamp bench scenarios/NAME.toml --json r.json`.
A round ran the scenarios of its series one after another. No run was discarded, and all invariants held in the verified ones. A and B precede [the fix of a full evaluator](bugs/chain_outlasts_burst.md).

| series | new build | wait of the host's CPUs for other tenants in each round, s: old | new | wall time of each round, s: old | new |
| --- | --- | --- | --- | --- | --- |
| A | 7415307 | 19, 11, 4 | 4, 6, 15 | 281, 270, 272 | 281, 284, 284 |
| B | e8c57e5 | 42, 14, 31 | 9, 35, 44 | 230, 232, 235 | 236, 246, 235 |
| C | 2fdbd97 | 72, 24, 7 | 35, 15, 9 | 132, 125, 128 | 135, 132, 128 |
| D | 2fdbd97 | 5, 9, 17 | 2, 22, 26 | 156, 157, 157 | 160, 163, 163 |
| E | 2fdbd97 | 4, 2, 0, 2, 2, 14, 15 | 3, 0, 2, 2, 17, 33, 1 | 36 to 40 | 37 to 38 |

## Verified runs

Bold misses the target. Semicolons separate a scenario's checks. Costs are per trade, and an empty cell was not recorded.

| scenario, series | build | p99.99 | CPU, µs | disk, bytes | between regions, bytes |
| --- | --- | --- | --- | --- | --- |
| `calm`, D | old | 1.212, 1.149, 1.162 | 456, 452, 466 | 9691, 9961, 9824 | 2951, 2948, 2955 |
| | new | 1.152, 1.184, 1.171 | 452, 461, 464 | 9848, 9818, 9714 | 2972, 2974, 2972 |
| `exchange`, D | old | 1.474, 1.495, 1.478 | 482, 523, 482 | 9761, 9696, 9651 | 3057, 3061, 3044 |
| | new | 1.472, 1.483, 1.458 | 490, 519, 504 | 9751, 9767, 9780 | 3088, 3099, 3099 |
| `pauses`, A | old | 1.480, **1.512**, 1.442 | 490, 420, 450 | | |
| | new | 1.467, 1.459, 1.482 | 461, 455, 450 | 9920, 9963, 9838 | 3045, 3037, 3039 |
| `jitter_pauses`, A | old | 1.742, 1.684, **2.531** | 496, 465, 477 | | |
| | new | 1.814, 1.658, 1.745 | 496, 477, 494 | 9845, 9948, 9604 | 5291, 5990, 6062 |
| `slow_nodes`, A | old | 1.467, 1.395, 1.499; 1.848, 1.769, 1.706; 2.083, 1.946, 1.886 | 751, 735, 723 | | |
| | new | 1.450, 1.441, 1.456; 1.784, 1.883, 1.780; 1.890, 2.235, 2.142 | 682, 713, 745 | 10686, 10645, 10548 | 4096, 4126, 4137 |
| `hot_overload`, A | old | 1.230, 1.237, 1.226; **2.590, 2.635, 1.999** | 415, 386, 370 | | |
| | new | 1.238, 1.242, 1.253; 1.668, **∞, 3.543** | 356, 365, 376 | 9115, 9037, 9009 | 3240, 3286, 3386 |
| `hot_overload`, C | old | 1.250, 1.223, **2.099**; 1.277, **2.237, 1.998** | 454, 375, 373 | 9484, 9157, 9200 | 3240, 3010, 3123 |
| | new | 1.230, 1.225, 1.220; **2.048, 3.202**, 1.290 | 381, 361, 354 | 8990, 8979, 9021 | 3239, 3145, 2994 |
| `first_trades`, B | old | 1.230, 1.183, 1.182 | 834, 702, 730 | | |
| | new | 1.187, 1.193, 1.189 | 727, 816, 771 | | |
| `faults`, afterwards, B | old | 1.193, 1.217, 1.204 | 1032, 1058, 997 | | |
| | new | 1.199, 1.206, **4.749** | 1051, 1149, 1029 | 10756, 11052, 10560 | 4130, 4147, 4112 |
| `extra/fee_account`, B | old | 1.343, **2.973, ∞** | 335, 351, 370 | | |
| | new | **∞, ∞**, 1.563 | 346, 368, 346 | 8368, 8424, 8427 | 2639, 2658, 2111 |
| `extra/fee_account`, C | old | 1.366, 1.305, 1.301 | 355, 326, 321 | 8448, 8344, 8359 | 2065, 2049, 2047 |
| | new | 1.299, 1.293, 1.322 | 335, 321, 318 | 8407, 8484, 8428 | 2104, 2104, 2103 |

| scenario, series | quantity | old | new |
| --- | --- | --- | --- |
| `calm`, D | strict reads' p99.99 | 2.01, 2.02, 2.01 | 1.64, 1.64, 1.66 |
| `exchange`, D | the same | 2.69, 2.68, 2.59 | 2.39, 2.46, 2.48 |
| `hot_overload`, A | unknown outcomes | 9,569; 4,339; 8,712 | 4,113; 5,891; 651 |
| `hot_overload`, C | the same | 32,561; 7,356; 10,254 | 555; 7,914; 81 |
| | thousand trades refused | 891, 988, 995 | 932, 883, 883 |
| | last trade without a result, s; the burst ends at 12 | 13.6, 13.1, 13.1 | 13.9, 13.8, 13.7 |
| | longest fsync, ms | 126, 160, 106 | 168, 447, 235 |
| `faults`, B | refused | 39; 198; 19 | 283; 682; 99 |
| | unknown outcomes | 1,872; 1,981; 1,948 | 1,896; 2,016; 1,901 |
| `extra/fee_account`, B | refused | 11,193 in the third | 42,123 and 43,228 in the first two, the first with 902 unknown outcomes |
| `extra/fee_account`, C | longest fsync, ms; no trade was refused | 14, 10, 9 | 10, 10, 17 |

- The ranges of the servers' CPU per trade overlap in every scenario. Runs without a backlog send up to 3% more bytes between regions.
- The median round of A to D, with its setup and checks, took 2 to 4% longer. The cause was not traced.
- In `hot_overload`, the new build leaves fewer outcomes unknown, and refuses trades for about 0.7 s longer. Both builds had fsyncs of over 100 ms in every run of C, the two that passed included.
- A and B recorded no fsyncs, so their misses were not traced.

## Stalls under a fee account

C did not repeat the refusals of B, but it had no slow fsync either, so it does not show that they are fixed. A copy of `extra/fee_account` therefore got two `disk_stall` events on all 15 nodes: 200 ms at 4 s, and 500 ms at 11 s.
It ran with `--no-verify`: in D on the shared disk, and in E with `--data-directory` on tmpfs, because the disk's own slow fsyncs disturbed three runs of D. Every run missed the contract. Counts are thousands of trades.

| series | build | without a result after 200 ms | after 500 ms | late after 200 ms | late in all |
| --- | --- | --- | --- | --- | --- |
| D | old | 27, 0, 0 | 8, 5, 8 | | 195, 125, 125 |
| | new | 8, 29, 16 | 0, 37, 6 | | 127, 386, 368 |
| E | old | 8, 0, 0, 0, 0, 0, 0 | 20, 4, 20, 7, 0, 6, 26 | 67, 15, 5, 23, 36, 9, 27 | 142, 104, 96, 112, 113, 90, 149 |
| | new | 2, 0, 0, 17, 16, 0, 18 | 0, 0, 0, 0, 0, 0, 0 | 99, 2, 38, 81, 93, 96, 75 | 158, 69, 108, 156, 152, 178, 151 |

**The new build recovers worse from the short stall, and better from the long one.** After the short one it refused trades in 7 runs of 10, for up to 4 s, and the old one in 2.
The late trades waited first in the execution queue, and then mostly in the coordinator. The change that causes this was not identified, and no fix was tried.
The short stall always came first, so its length and its position were not separated. Such a stall could explain B.

`returns` and `peak_faults` were not part of this comparison.
