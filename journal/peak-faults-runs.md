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
