# The copy of a hot shard overloaded every region

**Found by** [`growth.toml`](../shard-moves.md#growthtoml-at-full-load): about 25,000 trades had no result when two nodes crashed during a removal. The same crashes without a move cost nothing.

**Wrong guess.** The mirror seemed to depend on the missing replicas. A simulation with the crashes, the mirror and 12,000 trades/s stayed at 1.47, also with a copy of 60,000 rows.
It failed only with hops of 3 ms, as on a busy host. The lag then grew in all regions, and only while the hot account's rows were copied.

**Causes.**

1. A transfer of 256 rows exceeds what a replica describes to an evaluator. Each one cut the hot account's chain, and cost several hops in series.
2. The owner and the mirror waited for each other's report in every attempt, so the evaluator had the hot queue twice.
3. Each destination had a rate of its own, so a removal took three times that rate from one source. Small rows then saturated the CPU within a second, and
   the transfers showed that a round trip later. Nodes became slow, and their substitutes added load.

**Fix.** An evaluator skips the source's part of a transfer. A mirror reports without waiting for its mirrored queues, and describes none of them.
A flow paces all transfers from or to its group, with a bound on keys per second, and follows the view at once.

**Why that is safe.** An attempt *completes* when all its reports exist. Strict serializability, and the reads outside the log, need only that conflicting attempts complete in their serial order.
One waiting report for each partition is enough for that, and it is the owner's. No step below reads a clock.

- While mirrored, and after an abort, the source has every attempt on the shard in its queues.
- After the switch, the destination's queues hold the mirrored attempts, reads included. A later attempt waits until those are resolved, and only then is it described to an evaluator.
  The attempts without a mirror were resolved before the keys were listed.
- A copy changes no user's key in its source, and no client sees it, so it may complete after its successors.
- Only reports leave early. Both groups still apply effects in queue order, and a copy's report holds the state at its position. A mirror's report omits the state of its mirrored keys,
  and its version ignores their queues, so it is the same whenever it is built. The rows of owner and mirror are thus equal at each position.

`checkCompletionOrder` of the simulator verifies the order of completion for each partition across groups, without knowing which is the mirror.

Single runs, with the crash of two nodes 3 s into a removal. The real cluster had 20 nodes on 14 cores, of which it needed 9 without the move.

| Build | Simulated, 3,000 trades/s: highest ratio | Real, 11,000 trades/s: trades without a result within 13 s |
| --- | --- | --- |
| Before | 2.57 | 35,428 |
| Causes 1 and 2 fixed | 1.56 | 21,408 |
| Also cause 3 | | 0, with a highest ratio of 1.81 |

Cause 2 alone was tried at 13,000 trades/s, and the cluster still collapsed. The fix of cause 3 was not measured alone.

**What failed.** The first flow let a crash lower its safe rate, and the copy then crawled. Exempting every delay while a replica was unhealthy also exempted overloads: on a host
short of CPU, the flow overloaded the cluster again every 5 s. An overload now halves the safe rate, down to a floor.

**Tests.** `simulation.TestCopyOfAHotAccountKeepsItsChainInTheEvaluator` (1.91 before, 1.54 after), `simulation.TestMoveKeepsTheOrderWhileOneGroupsExecutionStalls`, `execution.TestMirrorReportsOnceAndWithoutWaitingForTheOwner`
and `placement.TestFlowsBoundTheKeysPerSecondOfOneSource`.

## `growth.toml`

The scenario has not passed yet. The CPU wait is the time that the virtual CPUs waited for the physical host; it was 11 and 24 s in the runs before the fix.
The first three runs precede the halving of the safe rate. The first and the fourth checked the invariants, and they held.

| Trades/s, cores | CPU wait, s | p99.99 until 47 s (limit 1.75) | from 47 s (limit 2.5) | without a result | adding, s | removing, s |
| --- | --- | --- | --- | --- | --- | --- |
| 20,000, 32 | 428 | 1.89 | infinite | 91,605 | 21.4 | unfinished |
| 20,000, 32 | 446 | infinite | 5.07 | 12,741 | 34.5 | 46.9 |
| 20,000, 32 | 573 | 1.82 | infinite | 86,482 | 21.4 | unfinished |
| 20,000, 32 | 104 | 1.89 | 1.71 | 0 | 19.0 | 44.1 |
| 10,000, 14 of a busy host | | 1.97 | 1.58 | 0 | 29.6 | 36.4 |
| 10,000, 14 of a busy host | | 2.11 | 1.61 | 0 | 29.2 | 38.2 |

The peaks of the first window at half the rate were stalls of several nodes at once, mostly early in the copy. Garbage collection did not explain them, and their cause is open. The fourth run peaked in second 9 too.
