# The results of small tasks exceeded the memory budget

**Found by** an independent, model-run test of the core.

**Symptom.** Four clients sent writes that each got one value of 4,000 bytes from another group 1,000 times. A replica that resumed after a pause of 6 s reached 2,244 to 2,307 MiB
with a budget of 1,024. Without any fault, a burst of 600 writes that each moved a value of 15 KB and got it 250 times took a replica to 1,286 to 1,574 MiB in 3 of 6 runs.

**Cause.** The executor bounded the inputs of its tasks, but evaluated all ready ones in one step. Read allowances bound only the calls in flight, and other regions answer the calls that a lagging
replica has yet to execute. The burst has the same cause: 91% of the heap was results and their messages, allocated by `evaluateTask`. Unit tests showed the same mistake in three more places:

- A value that an `add` or `move` wrote was not charged, so a chain of adds copied a payload of up to 64 KiB any number of times.
- A peer's effects for a task that was already queued were not charged, and were taken however far the store was behind.
- The evaluator compared its size with its share only after a step, in which one message can release a whole chain.

**Fix.** While the tasks exceed their shares, and the resolved ones a quarter of the backlog's limit, a task whose result would exceed its inputs waits, and so do a peer's records. An evaluation that stops at that
size decides it, so nothing depends on the shape of a request. The oldest slot may continue up to 1.5 times the shares while no write is pending. Written values and supplied effects are charged.
The evaluator drops tasks above 1.5 times its share; the replicas execute those in any case.

**It cannot deadlock.** A task waits only for the memory of resolved tasks, after it has sent its report. If their slots are executed, the store's write frees that memory. Otherwise an older slot is
unresolved. That one advances, or it is deferred after 400 ms, because the condition for waiting is also one for deferral. An undecided slot waits only for ordering. Records wait only while a write is pending.

**Rejected.** Counting repeated gets in the throttle needs the repeat counts of other groups' keys in the program, which is a format change, and covers one shape of request.

**Result.** On a shared host, the paused replica reached 670 to 786 MiB in 4 runs of six pauses each, and the highest replica in the burst 663 to 724 MiB in 3 runs.
The burst took 18.9 to 19.0 s, and 18.4 to 22.9 s before.

**Cost.** While the memory is full, a home group evaluates each task twice. A task that waits holds its partitions.

**Tests.** `TestLargeResultsOfSmallTasksWaitForTheStore`, `TestSmallResultPassesLargeResultsThatWait`, `TestRewrittenPayloadsWaitForTheStore`,
`TestSuppliedResultsOfQueuedTasksWaitForTheStore` and `evaluator.TestChainStopsWhenItsEffectsExceedTheMemory`.
