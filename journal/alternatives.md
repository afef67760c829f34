# Three rival designs

## Problem

Three choices were first made by argument: one evaluator per region, a leaderless slow path, and delivery of whole slots. Each rival
was built as one commit on e2295c6, measured, and removed. **The defaults stayed, although per-attempt delivery measured clearly better
under heavy jitter.** The [redesign into roles](roles.md) later adopted per-attempt delivery; "default" below is the design before it.

| variant | design | lines, without tests | added | removed |
| --- | --- | --- | --- | --- |
| mirroring | Every node of a region receives the blocked tasks and runs the evaluator. | +40 −27 | 0bc4daa | 96fa834 |
| leader | The same fast path; a leader proposes after mixed votes, with a Multi-Paxos takeover. | +250 −89 | b15b728 | 138009e |
| per-attempt | An undecided attempt holds back only the attempts that conflict with it, not its whole slot. | +598 −107 | bc15e12 | fa3338b |

Each passed 600 simulator seeds. Mirroring has no subscriptions, and the leader is not placed centrally.

## Simulator

Figures are p50 / p99 / p99.99 in ms, all regions pooled, on 194b6da. Five regions of three groups take 2,000
two-key increments per second for 30 s, with one seed, no CPU cost and no hedging. The p99.99 is the sixth slowest call, so it is noisy.

| case | default | leader | per-attempt |
| --- | --- | --- | --- |
| calm | 210 / 227 / 231 | 210 / 225 / 230 | 210 / 227 / 231 |
| 300 ms pause every 2 s | 210 / 233 / 275 | 209 / 232 / 275 | 210 / 233 / 275 |
| region lost | 231 / 243 / 252 | 231 / 243 / 252 | 231 / 243 / 252 |
| jitter | 227 / 256 / 329 | 227 / 265 / 370 | 225 / 246 / 302 |
| jitter and pauses | 226 / 299 / 352 | 227 / 380 / 511 | 225 / 258 / 340 |
| 0.1% frame loss | 210 / 233 / 265 | 210 / 233 / 263 | 210 / 227 / 247 |
| 1% frame loss | 218 / 280 / 363 | 219 / 311 / 379 | 211 / 243 / 393 |
| 3 hot keys, 10,000/s for 5 s | 213 / 273 / 282 | 228 / 300 / 339 | 209 / 270 / 280 |

Mirroring gave 212 / 273 / 288 with hot keys, and shares nothing in the other cases.

## Real processes

One run each of `forestamp bench` on a 32-core virtual machine that ran nothing else. Ratios are of the worst region, late trades
are those above 2.5, and CPU wait is the time that the virtual CPUs waited for their host. All runs kept the invariants. "Jitter and
pauses" is 20 s of `scenarios/extra/heavy_jitter.toml` with the pause event of `exchange.toml`.

| scenario | build | p50 | p99 | p99.9 | p99.99 | late | µs per trade | CPU wait, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `hot_accounts` | default | 1.10 | 1.22 | 1.29 | 1.33 | 0 | 689 | 5 |
| | mirroring | 1.10 | 1.18 | 1.26 | 1.32 | 0 | 716 | 24 |
| jitter and pauses | default | 1.16 | 2.10 | 2.53 | 3.44 | 165 | 818 | 1 |
| | leader | 1.17 | 2.41 | 2.75 | 3.00 | 726 | 814 | 3 |
| | per-attempt | 1.11 | 1.43 | 1.82 | 3.47 | 30 | 859 | 1 |
| `exchange` | default | 1.10 | 1.37 | 1.68 | 1.83 | 0 | 660 | 2 |
| | per-attempt | 1.10 | 1.37 | 1.50 | 2.54 | 18 | 686 | 18 |

Only the `hot_accounts` runs met their checks. One burst of 20 to 30 trades decides a p99.99 here, so p99 and the late count compare better.

## Choice

- **Mirroring** equals the default within the noise, and its p99 was slightly lower. It used 4% more CPU, and its bytes and CPU
  grow with the groups of a region, which three groups understate.
- **The leader** had the best p99.99 of its three runs, but the worst p99 and over four times the late trades. The simulator agrees on p99.
- **Per-attempt delivery** cut p99 from 2.10 to 1.43 under jitter and pauses, and had the lower p99.99 in four of five regions there and in
  `exchange`. It did not improve the worst region's p99.99, which is the contract's measure. It costs 4 to 5% more CPU, its
  conflict gate has no unit tests, and versions are no longer unique within a slot. It was the first design to revisit for links with heavy jitter, and is now
  [the one in use](../docs/architecture.md#ordering).
