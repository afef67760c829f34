# The backlog of a hot chain can outlast a burst (open)

**Found by** model-run repetitions of the burst of `hot_overload.toml`. After 1 of 15 bursts before [the budget of a burst](../burst-budget.md), and 4 of 15 with its first versions, up to half of the trades were refused for 4 s or more.

**Trace.** The oldest unresolved attempt is 0.7 to 2 s old, and that age grows. No node is slow, fsyncs take 3 to 6 ms, and half as many attempts are evaluated as in a calm second. The evaluators derive a third of their usual reports,
and the replicas hardly share their chains again, because derived reports still reach the oldest slots. The two episodes that were seen to end did so around a change of evaluator. Why the chain is that slow was not found.

**Attempt.** A congested partition now refuses a call that cannot finish, and an overloaded group's queue no longer excuses the delay of its partitions.
The refusals of three further bursts ended within 3 s, which is too few to show a gain.

**Test.** None. The simulator recovers within a second, also with local hops of 4 and 8 ms.
