# The backlog of a hot chain outlasted a burst

**Found by** model-run repetitions of the burst of `hot_overload.toml`. After 1 of 15 bursts before [the budget of a burst](../burst-budget.md), and 4 of 15 with its first versions, up to half of the trades were refused for 4 s or more.
No node was slow, the evaluators derived a third of their usual reports, and the replicas hardly shared their chains again.

**Reproduction.** The simulator at an eighth of the load did not show it: few tasks per slot let the stall timer fire. With the calibrated costs, half of the load, items of 400 bytes and local hops of 2 and 3 ms,
4 of 6 runs still refused trades at their end, 3 s after the burst, with the same counters.

**Cause.** The windows of the hot groups together exceed the evaluator's memory, so a burst makes it drop tasks. Every later task of such a chain waits for those, and the chain advances by one hop per trade. Two things kept it so:

1. A replica took any derived report for its oldest slots as proof that its chain was alive. But it receives only the reports of the *other* groups.
2. A full evaluator kept the lost tasks of the last 20 executed slots, since they still waited, and dropped the reshared ones. This showed with an evaluator of 1 or 2 MiB, where reshares did not help.

**Fix.** The evaluator tells each group the oldest slot in which it has dropped a task, and derived reports from that slot on no longer postpone the reshare. While it is full, it forgets executed slots first,
and the replicas do not lengthen their windows. Both notices need version 6.

| variant, on those six runs or some of them | runs | refusals after the burst, s | unknown outcomes | thousand trades of the burst |
| --- | --- | --- | --- | --- |
| as it was | 6 | 0.4; 1.3; four of over 3 | 0 to 6,814 | 49 to 82 |
| a reshare every 500 ms while the oldest task is 300 ms old | 2 | 0.6; 1.1 | 0 | 67; 68 |
| the lost slot | 5 | 0.3 to 1.0 | 0 to 1,085 | 57 to 78 |
| **that, and no longer windows while full** | 6 | 0.4 to 1.3 | 0 to 12 | 61 to 85 |

The timer needs no message, but also fires in a backlog without a loss: it raised the p99 of `BenchmarkFullSize` at 300,000 trades/s from 3.82 to 4.23 in one of two seeds, which the lost slot left unchanged.
The second cause was fixed after those runs. With one region and an evaluator of 1 MiB, it shortened the refusals of 11 seeds from between 1 and 2.7 s to under 0.9 s. One of 0.5 MiB, about one slot of that burst, still had not recovered in one of three seeds.

`BenchmarkFullSize` had a p99.99 of 2.39 and 2.21 before, and 2.15 and 2.21 after. Real processes were not run again. Whether the budget of a burst made the episodes more frequent was not measured; the rules above are older than it.

**Tests.** `simulation.TestHotChainsThatOverflowTheEvaluatorRecoverAfterABurst`, `execution.TestProgressFromALostSlotDoesNotPostponeResharing`, `execution.TestWindowIsNotLongerWhileTheEvaluatorIsFull`,
`evaluator.TestGroupLearnsOnceOfItsOldestDroppedTask` and `evaluator.TestFullEvaluatorForgetsWaitingTasksOfExecutedSlotsBeforeNewOnes`.
