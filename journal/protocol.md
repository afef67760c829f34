# Choice of protocol

## Problem

The contract is on p99.99: at most 2.5 round trips of 150 to 190 ms, with clocks 100 ms apart, any node pausing for 300 ms,
and accounts that take 5,000 conflicting conditional trades a second. Two facts rule out most designs before any code:

- A 300 ms pause added to a 190 ms commit is 490 ms, and the budget is 475 ms. No single node may be on the critical path.
- A key that is held for a wide-area round trip serves 5 to 14 trades a second. Conflicts must be resolved without
  wide-area messages in series.

## Options

The figures for other systems come from the project's initial survey and were not measured again, except etcd's
([Comparison with etcd](../docs/benchmarks.md#comparison-with-etcd)).

| Design | Order comes from | What reaches the tail |
| --- | --- | --- |
| Tiga | future timestamps, a leader per shard | The leader is in every quorum. On this topology its p99.99 was 1.13 calm, 1.71 with clock error and 2.86 with a paused leader, without a disk or conditions. |
| Tempo | per-key logical clocks | Its quorum is chosen in advance, and a paused member or coordinator blocks dependents until recovery. No conditions across shards. |
| Domino | future timestamps, one log | Closest to ours, but a late arrival or mixed vote goes to a leader, and it is not sharded. |
| Accord | timestamps and dependency sets | Contention selects the slow path, and dependents wait for a paused coordinator's recovery. |
| **Forestamp** | future timestamps; leaderless binary consensus on arrival | Nothing depends on conflicts or on one node. Message delays alone give 0.9 to 1.0 healthy, 1.1 to 1.3 with a replica paused, and 1.7 to 2.0 with two down. |

The price is that every region executes every transaction, and that transactions are one-shot. A Domino-like leader for the
slow path was also built and measured: `alternatives.md`.

## Changes from the initial design

| Initial design | Built | Why |
| --- | --- | --- |
| The coordinator collects reports and evaluates | The home group's replica sends the finished result | It evaluates anyway. One message per region replaces one per group, and the standby can use a copy without the request. |
| A hedge subscribes to the attempt in flight | The nearest other region always copies results to the standby | Subscribing costs a round trip to that region after the pause is noticed: 1.8 by calculation, against 1.3. |
| A request ID and a creation time | A UUIDv7 | A caller that kept the ID but not the time would apply twice. |
| Keys are prefetched while an attempt is held | They are read when the slot is decided | Held objects went cold in the processor's cache: `cpu.md`. A disk read is small against the round trip. |
| Slot records in Pebble | Their own segments, without reads | They are half of all bytes. A pull for an omitted read gets "excluded", which has the same effect. |
| A `compacted` answer to pulls | No answer | A replica that is stuck behind a peer fetches records from its own group in any case. |
| Recovery takes one set of states | It tries each quorum of them | The only holders of an attempt may fail after sending their states. |
| A disk is non-empty after its first vote | Only once the slots from before its start are durable | Two rebuilt replicas and a power loss would otherwise make two old disks, outside the fault model. |
| Late notices trigger a re-stamp | Only an exclusion does | Re-stamps stayed at 0 in the scenarios, and hedging covers a stalled coordinator. |

Two rows of that table have since been reversed: the store now prefetches the keys of held batches, and two late
notices from one group [trigger a re-stamp](../docs/architecture.md#stamping).

## Baseline

The baseline, commit 40c012311b6d, is the first that passed `scenarios/first_trades.toml`. Three runs on a quiet 32-core host:

| Run | Worst median | Worst p99.99 | Server CPU per trade | Peak RSS |
| --- | --- | --- | --- | --- |
| 1 | 1.141 | 1.240 | 1,911 µs | 765 MiB |
| 2 | 1.129 | 1.216 | 1,943 µs | 680 MiB |
| 3 | 1.125 | 1.229 | 1,993 µs | 699 MiB |

A run just before, on a host with a load average of 35, failed: 16% of the trades were refused. The baseline needs 19 cores for
10,000 trades/s, mostly for thread wake-ups (`wakeups.md`).
