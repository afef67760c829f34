# Small costs in a flat profile

## Problem

A trade took 259 µs of CPU time at 80,000/s, against a target of 150. On 30 servers whose host took up to half of their cores, an overload took 456 to 517 µs and allocated up to 78 KB.
[steady-state-cost.md](steady-state-cost.md) has the earlier steps. **The changes below gain 2% when the cluster is calm, and 5 to 13% in an overload. The target is still missed.**

One calm profile, of five regions and two groups at 28,000 trades/s on tmpfs, with 293 µs per trade. No function has over 5%. The floors are estimates.

| part | µs | floor | what keeps it above |
| --- | --- | --- | --- |
| execution, of which 15 evaluate and 12 read | 80 | 20 | A dozen passes over each of 8.4 attempts, at 0.2 to 1.8 µs each |
| sockets, framing and the network role | 46 | 15 | 1.2 frames per trade; fewer would add latency |
| flushes | 23 | 10 | Pebble's table writer, the sort and the point index, in equal parts |
| the store's writer, with the records | 21 | 10 | Five or six cache misses per key |
| scheduler | 20 | 8 | One wake-up per tick, step and sync |
| gRPC and the API | 18 | 5 | |
| ordering, of which 8 validate batches | 18 | 5 | Each attempt is decoded here and again by execution |
| compactions | 17 | 5 | |
| compression, only without TLS | 15 | 3 | A batch is compressed once per link |
| coordinator | 12 | 4 | |

The overloaded servers spent 7 to 18% of their time in the garbage collector, and frames were 39% of the garbage. Half of their sends were copies against packet loss.

## What each change gains

User-mode µs per attempt in the execution role of `BenchmarkExecution/capacity`. Six builds ran side by side on 14 Xeon cores, three times; each row includes those above it.

| change | runs | by itself, from the means |
| --- | --- | --- |
| before (9ba97379) | 6.03, 5.92, 5.98 | |
| List elements are filled in place (27080575) | 5.96, 5.89, 5.85 | 1%, within the noise |
| The steps' loop variable is not copied, and integers are parsed in one pass (4cbf7138) | 5.88, 5.70, 5.79 | 2%. `BenchmarkAttempt/evaluate`: 1,010 and 1,070 to 850 and 800 ns. Validation: 9%. |
| Forks pause while they lose time (f978558b), and reports prefetch only their tasks (a31d93d2) | 5.80, 5.87, 5.70 | None with idle cores |
| Reused lists of arriving keys (e21c570f); two cache misses fewer in the store (cdf54cba) | 5.73, 5.57, 5.77 | They do not touch the role, so 2% is the noise. Reads and writes gained nothing, the flusher 3%. |
| Early reports stay encoded (84b986ba) | 5.78, 5.55, 5.64 | None without a backlog |

The others remove a cost of the overloaded servers' profiles. None was run by itself, so these are upper bounds:

| change | the cost before |
| --- | --- |
| A copy of a frame is dropped before its allocation, and the read buffer is below TLS (faf7d4f5) | About a third of the frames' garbage, by estimate |
| Reports prefetch only their tasks (a31d93d2) | 1.6 to 2.3% of the CPU time |
| Reused lists of arriving keys (e21c570f) | 4% of the garbage |
| Early reports stay encoded (84b986ba) | 40 MB with pointers in the live heap |
| One lookup per attempt in the evaluator (83fedf23) | 3.3% of the CPU time of the servers that evaluate |
| One read buffer for all polled connections (867e6a69) | 25 to 45 MB of the live heap |
| Separate frames take reused buffers (8023f050) | 6 to 9% of the garbage |
| No checksum under TLS (9d3a05a1) | 1% of the CPU time, all on the thread of the tick |

All together, without verification and on tmpfs:

| load | before | after |
| --- | --- | --- |
| `capacity.toml` at 80,000/s for 25 s on 32 EPYC cores, in turn: µs per trade | 243, 240; 350 while the host took two cores | 239, 239, 241 |
| its p99.99 | 1.48, 1.26; ∞ | 1.34, 1.35, 1.24 |
| 5 × 2 with TLS at 40,000/s, side by side on 16 of those cores each: µs | 249, 243, 251 | 245, 238, 247 |
| 3 × 2 with TLS and 60,000/s offered, side by side on 7 Xeon cores each: thousands of trades/s | 42.7, 39.8, 42.1, 31.3 | 46.4, 45.0, 44.2, 33.3 |
| its µs per trade | 141, 147, 144, 144 | 129, 131, 137, 129 |
| its KB allocated per trade | 17.7, 19.1, 17.7, 19.9 | 15.2, 15.2, 15.3, 15.8 |

## Forks on a busy host

A process cannot cheaply know whether its host has idle cores, but it can time a fork: the sum of its parts, less 30% for moving the data, against the time until the last one ended.
On a host with a load average over 100, three runs side by side, in µs per attempt:

| variant | runs |
| --- | --- |
| forks | 6.21, 7.57, 5.38 |
| no forks | 6.57, 6.90, 5.11 |
| no forks, and steps of 256 attempts instead of 2,048 | 5.83, 6.10, 5.32 |

So a pause also shortens the steps. The chosen rule, with the changes before it, took 5.46 against 6.02 in one run there.
In the second of these runs, two of four benchmark processes failed at their end, and their messages were not kept. The failure did not recur.

## What failed, and wrong guesses

| tried | result |
| --- | --- |
| The program's text in huge pages | 56, 57, 57 µs against 55, 58, 56 with it |
| Inlining the one-byte varint | 10% of decoding and none of an evaluation, for a trick that depends on the compiler's cost model |
| Collecting slots once per write instead of once per step | 197 and 205 µs against 198 and 208 with it |
| A thread of its own for execution | 221 and 193 µs against 225 and 197 with it |
| Profile-guided optimization, again | 200, 193, 192 µs against 194, 189, 191 with it, for 5 minutes of CPU time per clean build |

- An evaluation was expected to be slow because its code and data are cold. It takes 1 µs in a loop too.
- Copies of structs looked like 6% of execution in a profile by line. Their stalls moved to the next store that misses the cache.

## What is left

| change, none built | by estimate |
| --- | --- |
| An ordered index of our own. It replaces what views, snapshots, erasure, repair and shrinking use. | 45 µs |
| A point index that knows which slots two keys share, so that a deletion frees its slot | Most ordered reads, which took 4% of one server after 150 s, mostly to reload Bloom filters; and half of its growth |
| A read that has missed the cache looks up only its misses again | Up to 3% of one server whose data nearly fits |
| Fewer bytes between regions. Two routes of 310 to 333 bytes on four links are already 2.5 KB. | Only a change of the second route reaches the target |
