# Near the capacity of the network thread, an overload sustains itself (open)

**Found by** a model-run test of the core: clusters of 9 and 15 nodes that were starved of CPU collapsed under their clients' retries, one without a commit for 63 s. It had stamped 277,000 attempts for 133,000 calls, and shared 9.4 million tasks.

**Trace.** The simulator shows a like collapse with three groups and items of 750 bytes, where the busiest thread of network, ordering and coordinator is 70 to 85% busy. After a burst of 1 s, refusals last for the remaining 4 or 5 s.
Without the burst, one of three runs collapsed too. The real runs were not traced, so their cause may differ.

**Cause.** The saturated thread makes batches late, and their calls are stamped again. The bytes of batches rise from 136 to about 250 MB/s, and those of shared tasks from 7 to 30 or more, while half as many calls are answered.
That keeps the thread saturated. An excluded attempt is replaced without a budget, since its call would otherwise fail, and admission measures queues and decisions, but not the share of late batches.

**Attempts,** each with three seeds:

| variant | result |
| --- | --- |
| The former budget of reshares, with items of 600 bytes | One run did not recover, as without it |
| No tasks for the evaluators of other regions | No recovery |
| No substitutes | No recovery |
| The rules of [contention](../amplification-near-capacity.md) always on | No recovery; fewer unknown outcomes |
| [The retry budget for repeated drops](dropped_batch_bypasses_retry_budget.md), which is kept | No recovery |

Not built: windows that shrink with the share of excluded attempts. A stall excludes as many, and must cause no refusal.

**Test.** `simulation.TestOverloadOfTheNetworkThreadEndsWithItsBurst`, an expected failure.
