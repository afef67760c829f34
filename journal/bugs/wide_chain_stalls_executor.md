# Transactions of 1,000 keys stalled a healthy group after an outage

**Found by** an independent, model-run test of [preloading](unloaded_chain_recovers_slowly.md), which caused it. Unrelated partitions were refused for 4.9 to 16.5 s in 4 of 8 runs. No release has the bug.

**Cause.** The search for a task's predecessors compared each of its keys with all keys of up to 256 earlier writes.

**Fix.** It ends after 16,384 comparisons. Such a task is not shared, and takes one hop, as before preloading.

**Test.** `execution.TestSearchForPreviousUsersEndsEarlyForTasksWithManyKeys`.
