# History checker

## Problem

A benchmark run produces 2 to 110 million trades, with keys that have hundreds of thousands of versions and, under faults, tens
of thousands of unknown outcomes. The simulator produces 100,000 tiny histories. Both need a verdict with no false alarms that
does not trust the server's timestamps. Deciding serializability is NP-complete in general, so the question was which part to
give up.

## Options

| option | result |
| --- | --- |
| Search for a linearization (porcupine) | Exact, and used as the oracle in tests. Trades span keys, so the history cannot be partitioned, and 36,000 calls are concurrent at full load. The cross-check runs at about 1,200 histories of at most 11 calls per second. Not tried on large histories. |
| Replay in a greedily chosen order, streaming | Not built. It needs little memory, but a read of absence or an unknown outcome forces a choice, and a wrong choice is a false alarm or a backtrack. |
| Dependency graph from versions | Chosen. Versions give each key's write order, so only absence and unknown outcomes are ambiguous. There it keeps what all explanations share, and counts the case. |

The price is 443 undetected among 62,361 invalid random histories (0.7%), all flagged as partially checked. Those histories have
2 to 5 keys, many deletes and up to 30% unknown outcomes, so they are far more ambiguous than a benchmark's.

## Decisions inside the graph approach

- **Real time has no edges.** The usual encoding sorts all calls and chains them through timeline nodes. Propagating each
  transaction's earliest possible instant along the dependencies is equivalent, needs no sort, and yields cycles with exactly
  one real-time step.
- **Values are checked per key, symbolically.** A replay in topological order would need random access to 12 GB of compressed
  calls. A request instead reduces to constraints and one expression per key. Only Move crosses keys; it becomes a variable that
  is resolved at the end.
- **Keys are kept as text in the file and hashed in memory.** Scans need their order, and reports their names. The calls of a
  report are decoded again, so the passes hold no strings.
- **Unknown outcomes are attributed by two local rules.** Assigning them to the gaps of a hot account is subset sum. But each
  trade also touches cold keys, on which it is the only candidate, so most are settled there.

## What failed

- The first scan design collected and sorted every key of every scanned partition. The benchmark's final read scans all accounts,
  which would have made that over 100 million strings. It was replaced, before being measured, by an index of the scans' ranges.
- That index then raised a false alarm, found by the 21st random history: the scan of a retried request was registered for both
  calls, while its rows counted for one.
- Porcupine rejected a valid history at seed 13,909. The oracle was wrong: it let an unknown write take only the next version
  that a result mentions, and another unknown call had a version condition on a version that no result mentions.
- At 110 million trades the first run passed 28.4 GiB resident and was stopped. A quarter of the trades name one account, and
  its buffers grew by steps and stayed with the worker. They are now sized once and dropped after each pass: 24.4 GiB, in a
  process that no longer also held the generator's state. A wrong guess: the generator was meant to commit nearly every trade,
  but at this length balances run out and 46% are rejected, so the figure is optimistic for a run that commits all.
- 60 bytes per trade on disk was the aim, to fit 200 million trades in 15 GiB. The file takes 111, final read
  included, and 144 at 2 million trades, where all commit and the load counts for more. The random
  part of the request ID, the times, the versions and the value hashes are an estimated 85 bytes of entropy, so a better layout
  would not get there.

## Exhaustive consensus checker

A state that records what each replica has heard has up to 2^30 variants per replica for three phases, so that was not built.
Letting a replica act on any subset of the sent ballots, anew at each step, includes every delivery order and removes those sets.
With replicas treated as interchangeable, 922,262 states remain. The first version took 43 s, because it recomputed a replica's
steps for every history of the other phases. Reducing those to one ballot of each kind reaches the same number of states in 8 s.

The shortcut "omit decided IDs" cannot show with one ID, since the slot is then decided and the replica stops. So the model's
replicas never stop, which is what one ID sees while another keeps the slot open.

The checker found no bug in the consensus rules. Reading the code found a stall outside its model: states are not relayed, so
after a restart during a star-shaped partition only the hub could vote. A replica now adopts its first votes from any one peer
that already votes in the generation.
