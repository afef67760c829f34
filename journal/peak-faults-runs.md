# Runs of `peak_faults.toml`

Commits `35f793f` and `032bfd1` ran `forestamp bench peak_faults.toml --json FILE` alternately, in the order of the rows, on a 32-core virtual machine that runs nothing else; `35f793f` ran with `--no-verify`.
A ratio is the worst region's p99.99 latency ratio in that window (limit 2.5, infinite if that percentile is a trade without a result), a late trade has a ratio above 2.5, and the CPU wait is the time that the virtual CPUs waited for the host.
All six runs of 4,436,938 trades failed the scenario: `032bfd1` passed the completion check in every run and `35f793f` in none, but `032bfd1` passed only 1 of its 12 latency checks (`35f793f`: 0) and had more late trades in two of three runs.
The first CPU wait of `032bfd1` also covers one verified run each of `faults.toml` (completed fraction 1 in 0–33 s, ratio 1.22 in 75–90 s, 36,210 of 721,541 trades without a result in a run that includes a crash of all nodes) and `first_trades.toml` (p50 ratio 1.13, p99.99 ratio 1.19, no trade without a result), which both passed.

| commit | invariants | completed/s | server CPU, µs/trade | cross-region bytes/trade | disk bytes/trade | trades without a result | late trades | ratio, 3–21 s | ratio, 21–35 s | ratio, 35–56 s | ratio, 56–90 s | completed fraction (required: 1) | CPU wait, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `35f793f` | not verified | 49,292 | 303.4 | 3,278 | 9,023 | 687 | 33,837 | 3.00 | infinite | 4.06 | 3.16 | 0.99923 | 62.17 |
| `032bfd1` | hold | 49,299 | 279.7 | 3,180 | 8,753 | 0 | 93,617 | 3.08 | 2.93 | 3.66 | 6.37 | 1 | 8.19 |
| `35f793f` | not verified | 49,290 | 279.4 | 3,161 | 8,938 | 813 | 27,348 | 2.99 | 4.94 | infinite | 2.98 | 0.99908 | 6.22 |
| `032bfd1` | hold | 49,299 | 282.9 | 3,181 | 8,725 | 0 | 108,140 | 2.93 | 6.59 | 4.38 | 3.75 | 1 | 5.68 |
| `35f793f` | not verified | 49,289 | 269.0 | 3,154 | 8,959 | 956 | 37,837 | 2.97 | infinite | 3.48 | 3.46 | 0.99893 | 4.29 |
| `032bfd1` | hold | 49,299 | 270.8 | 3,160 | 8,671 | 0 | 16,084 | 3.31 | 2.78 | 3.60 | 2.27 | 1 | 6.29 |

## The last phase against 35f793f

[The fifth release's runs](fifth-release-runs.md#against-the-previous-release) had 4.9 or worse in the last window, where 35f793f had 2.2 and 2.8. Was that the code or the host?
A copy of the scenario kept only that phase: a node is down for 20 s and returns, and two others crash for 1 s. 35f793f and b3019c0 ran it alternately on a quiet 32-core host, without verification.
35f793f reports no longest fsync, so the table has the highest mean of a second.

| commit | data on | CPU wait, s | node down; its return; short crashes | late trades | mean fsync, ms | µs per trade |
| --- | --- | --- | --- | --- | --- | --- |
| 35f793f | the disk | 1 | 1.72; 3.05; 1.65 | 5,530 | 34 | 269 |
| b3019c0 | | 1 | 2.14; 1.90; 2.18 | 0 | 14 | 265 |
| 35f793f | | 1 | 1.63; 1.61; 2.18 | 0 | 23 | 242 |
| b3019c0 | | 4 | 1.63; 1.65; 4.57 | 53,438 | 55 | 290 |
| 35f793f | | 8 | 1.69; 3.09; 4.03 | 598 | 49 | 296 |
| b3019c0 | | 12 | 4.32; 8.17; ∞ | 163,430 | 86 | 344 |

**Both builds miss, and nearly all late trades fall in episodes of slow fsyncs.** Most episodes began after about 40 s at 450 MB/s, long after the return. One came before it, and only one soon after it, so the catch-up is not their main cause.
The newer build had the worse episodes, which leaves open whether it provokes them or suffers more from them. A second series kept the data on tmpfs, and delayed every `fdatasync` and `sync_file_range` by 20 to 80 ms in its last 6 s.
Its first three runs are void: their virtual CPUs waited 600 to 1,270 s for the host, and both builds collapsed.

| commit | CPU wait, s | node down; its return and the short crashes | seconds of slow syncs before the first late trade | late trades; without a result |
| --- | --- | --- | --- | --- |
| b3019c0 | 11 | 1.61; 1.93 | 2 | 130,574; 114,667 |
| 35f793f | 1 | 1.61; 1.64 | 1 | 136,702; 71,887 |
| b3019c0 | 0 | 1.62; 1.64 | 4 | 88,082; 74,454 |

**Without the disk the phase passes, and the builds are equal.** Under the same slow syncs the newer one lasts no shorter. The cause is therefore the disk that ten nodes share, and no code was changed for it.
The runs are too few to rule out that the newer build's pattern of writes provokes that disk more often.
