# Execution on several cores

## Problem

One goroutine executed all attempts of a replica. With one group it saturated at about 105,000 attempts/s, so a node at its peak could not
drain a stall, while most of its cores were idle. The target was 300,000 attempts/s on 8 cores, with hot accounts no slower and no more CPU in the calm state.

`BenchmarkExecution` in `internal/server/replica` drives the role with its real driver and store, without the network, ordering and the coordinator,
and compares the final balances and items. Its data is cached. With one group an attempt has 6.8 local keys and is evaluated at once. With six it has
about 2.6, and most wait for other groups' reports. An eighth of the attempts, or a tenth with one group, are on one hot account.

## Roofline

300,000/s allows 3.3 µs per attempt on any one goroutine, and about 25 in all. One profile of the old code, on a busy Xeon host:

| µs per attempt | one group | six groups | can be divided by |
| --- | --- | --- | --- |
| decoding, and building tasks | 0.8 | 0.6 | slot |
| joining the queues | 2.0 | 0.5 | partition |
| lookups in the row cache | 2.0 | 0.9 | nothing, since they share a mutex; but they can overlap with the step |
| accepting those, and other groups' reports | 0.5 | 0.6 | not tried |
| reports and evaluation | 2.3 | 2.5 | ready task |
| messages, accounts, releasing the queues | 0.6 | 0.5 | not tried |
| records, digests and the write batch | 1.3 | 0.9 | slot, then partition |
| leaving the overlay | 1.4 | 0.6 | partition |
| **the role's goroutine** | **11.0** | **7.6** | |
| the store's writer | 4.2 | 2.1 | |
| the flusher | 3.5 | 1.2 | |

So with six groups only the role is in the way. With one group the writer and the flusher are each beyond the limit too.

## Options

- **Lanes as protocol participants**, each a full executor. Not built: by estimate it adds 12 to 25% more tasks and reports, puts a hop into chains within
  a group, and changes the formats, catch-up, deferral and the evaluator.
- **Asynchronous lanes by shard.** Not built: most trades span lanes, so each would need a hand-over, and the simulator would have to interleave them.
- **Fork-join phases inside one step.** Chosen. No message or format changes, the role stays deterministic, and a step with little work runs on one core as
  before. `execution/lanes.go` has the rules. The price is the serial remainder.

## What each change gains

8 cores of a 32-core AMD EPYC virtual machine, four builds at a time in random order, six runs each. Thousands of attempts/s, median and range, and the
median CPU time of the process. Each row includes those above it.

| change | one group | µs | six groups | µs |
| --- | --- | --- | --- | --- |
| before (8747720) | 116 (103 to 121) | 15.5 | 202 (190 to 226) | 7.9 |
| fork-join phases (7e54272) | 139 (120 to 144) | 19.1 | 221 (199 to 241) | 10.3 |
| a table of entries per lane, instead of a map per partition (a06f0f1) | 141 (123 to 146) | 18.5 | 224 (213 to 235) | 10.0 |
| reports find their task from the last one (2dc0018) | 135 (127 to 143) | 19.0 | 223 (212 to 244) | 10.1 |
| cached reads beside the step (d91a935) | 164 (149 to 183) | 21.2 | 295 (267 to 332) | 11.4 |
| a Bloom filter for the write buffer (def4d24) | 177 (155 to 206) | 20.3 | 296 (253 to 326) | 10.9 |
| the point index in huge pages (2e538b4) | 191 (161 to 196) | 19.3 | 292 (250 to 310) | 10.7 |
| no prefetches while nothing misses (718bc74) | 177 (164 to 194) | 18.5 | 316 (247 to 350) | 9.5 |
| one evaluation while results fill the memory (403958d) | 182 (165 to 193) | 18.1 | 291 (246 to 316) | 10.3 |
| that with 4 workers instead of 6 | 178 (160 to 198) | 17.7 | 278 (262 to 307) | 9.9 |
| with 8 workers | 189 (169 to 200) | 18.2 | 317 (274 to 369) | 9.7 |
| with steps of 4,096 attempts instead of 2,048 | 166 (153 to 184) | 18.8 | 274 (234 to 314) | 10.1 |

Only the phases and the overlapped reads are clearly outside the noise. The entry table halved `joinLinks` in a profile, from 3.3 to 1.7 µs, and the
search from the last report removed 0.2 µs, but neither shows in the rate. 8 workers on 8 cores would delay the votes, so a node uses three quarters of its cores.

## The result

**The target is reached with six groups on the quiet host, and missed with fewer groups and on the busy one.** The old and the new build in turn, three runs each:

| load | host | before | after |
| --- | --- | --- | --- |
| six groups, thousands of attempts/s | EPYC | 228, 217, 198 | 344, 394, 353 |
| the same as of 718bc74, and with a profile | EPYC | 198, 177, 188 | 283, 283, 333 |
| one group, likewise | EPYC | 82, 110, 110 | 167, 164, 204 |
| one group, every attempt on one account, as of 718bc74 | EPYC | 136, 136, 129 | 208, 170, 148 |
| six groups paced at 65,000/s, µs per attempt, as of 718bc74 | EPYC | 8.5, 9.1, 10.6 | 7.4, 8.0, 8.9 |
| six groups | busy Xeon | 145, 147, 171 | 241, 228, 292 |
| three groups | busy Xeon | 160, 132, 139 | 245, 163, 244 |
| one group | busy Xeon | 118, 95, 97 | 179, 179, 146 |
| six groups on 2 cores, four runs | busy Xeon | 173, 169, 135, 171 | 196, 183, 168, 178 |

Whole clusters of 15 servers on the 32 cores of the EPYC host, without verification. None is saturated, so these show only that little is lost:

| scenario | p99.99 of the worst region, before | after | µs per trade, before | after |
| --- | --- | --- | --- | --- |
| `extra/fee_account.toml` | 1.42, 1.29, 1.37 | 1.36, 1.65, 1.31 | 349, 313, 304 | 324, 329, 303 |
| `hot_accounts.toml` | 1.23, 1.22, 1.21 | 1.22, 1.22, 1.21 | 500, 509, 468 | 492, 495, 475 |

The cause of the 1.65 is unknown. One real server, alone with its load generator on that host, with 170,000 trades/s offered for 10 s and no verification:

| | before | after |
| --- | --- | --- |
| thousands of trades/s | 97, 122, 109 | 134, 140, 152 |
| µs per trade | 37, 30, 33 | 42, 40, 37 |
| outcomes unknown to the client | 513, 285, 0 | 10,616, 5,407, 4,180 |

**More calls of that overload end unknown instead of refused.** The cause was not isolated. Probably the coordinator, which has all calls of that cluster, now
saturates first, and admission follows only the lag of execution. On 8 busy cores shared with a generator that was seconds late, the rates were 83,000 and
86,000/s, with 2,670 and 22,395 unknown outcomes.

## Wrong guesses

- The phases alone were expected to double the rate. They gave 10 to 20%: the lookups in the row cache stayed serial and became slower, and moving
  tasks between cores costs 2 to 3 µs per attempt. **A saturated replica therefore uses 15 to 30% more CPU per attempt than before.**
- Longer steps should have amortized the wake-ups. They were slower, probably because their tasks leave the processor's cache.
- Six workers do not give six times the speed. The phases took 1.7 µs for 5.5 µs of work. Workers start one after another, 40 µs apart, a
  step has only about eight slots to divide, and the lane of a hot partition is the longest. With other threads on the same cores the factor fell to 2.
- The last worker started 100 µs later still, because the runtime reserves the newest goroutine for the caller's core. An empty goroutine now takes that position.

## What limits it now

With six groups about half of a step is serial, 1.6 µs per attempt: the chain of the hot account and what queues behind it, incoming reports, messages and accounts.
With one group the role takes about 4.5 µs, the writer 3.5 to 4 and the flusher 2.5 to 3, so 300,000/s needs a store that is sharded by key as well.
A task that reads 1 KiB or more, a scan, and the effects from a peer's records are still evaluated on the role's goroutine.
