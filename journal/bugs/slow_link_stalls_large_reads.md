# One saturated link stalled all large reads of a node

An independent, model-run test of the core found it on links of limited rate. While the link to one region was full, the node answered no read of
64 KiB or more, not even for its own region.

**Cause.** Large reads waited for the longest send queue to any peer.

**Fix.** The backlog is kept by region. A large read waits only for the queues within its own region. A result for another region is dropped if that
region's queue is full, and its coordinator pulls it.

**Test.** `execution.TestLargeReadDoesNotWaitForTheLinkToAnotherRegion`.
