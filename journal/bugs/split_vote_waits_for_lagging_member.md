# A bare majority's split vote waits for a member that lags (open)

**Found by** seed 7000002501 of 727dfc0c and seed 7000006008 of ee5eb1b2, which made no progress for 30 s. Both pass with a longer limit.

**Cause.** Two members voted YES for a batch that the third lacks, so its next vote must be YES, for which it must log the batch. At its memory limit it fetches only
the batches of the 16 instances that execution needs next (`mayFetchBatches`). The slot thus stays undecided until its execution has caught up.

In both seeds that member had 16 KiB of queues, and fetched records 256 bytes at a time. The second also lost 25% of all frames. Six consecutive answers to one request
did not arrive, and with timeouts of up to 4 s that took 20 of the 44 s.

**Why it is open.** The oldest undecided instances could be exempt as well. But the member also votes NO on every new batch while it is full, so the group would still commit nothing.
And each split vote would add a batch beyond the limit, which was [a bug before](lagging_voter_memory.md). A fix must vote for batches that are only in the log.

**Test.** `ordering.TestBareMajorityDecidesASplitVoteWhileOneExecutionLags` is expected to fail.
