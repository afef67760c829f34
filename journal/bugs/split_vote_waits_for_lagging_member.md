# A bare majority's split vote waited for a member that lagged

**Found by** seed 7000002501 of 727dfc0c and seed 7000006008 of ee5eb1b2, which made no progress for 30 s. Both pass with a longer limit.

**Cause.** Two members voted YES for a batch that the third lacks, so its next vote must be YES, for which it must log the batch. At its memory limit it fetches only
the batches of the 16 instances that execution needs next (`mayFetchBatches`). The slot thus stays undecided until its execution has caught up.

In both seeds that member had 16 KiB of queues, and fetched records 256 bytes at a time. The second also lost 25% of all frames. Six consecutive answers to one request
did not arrive, and with timeouts of up to 4 s that took 20 of the 44 s.

**Fix.** An active replica also fetches the batches of its first undecided slot. Without a bound, each split vote would add a batch beyond the limit, which was [a bug before](lagging_voter_memory.md).
So at most 16 such slots wait for execution. Once the peers are 2 s ahead, the member [logs their records](snapshot_copy_stops_majority.md), which frees its memory.

**Cost.** Up to 32 slots instead of 16 can hold batches beyond the limit.

**Test.** `ordering.TestBareMajorityDecidesASplitVoteWhileOneExecutionLags`.
