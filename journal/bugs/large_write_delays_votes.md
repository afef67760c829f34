# The first attempt of a large write delayed small ones on slow links (open below 256 KiB)

**Found by** an independent, model-run test of the core, together with [large writes that never committed](large_write_never_commits.md).

**Cause.** A first attempt traveled on the connections that carry votes and heartbeats, and later frames waited for its transfer.

**Fix.** A batch of 256 KiB or more crosses regions on the bulk connections, but keeps its ordinary stamp. A fast link thus commits it
in one attempt, and no estimate of a link's rate is needed. Such a call has a batch of its own. Once its late attempts total 512 KiB, it is stamped again as
a bulk call, with a margin that also covers its earlier attempts, which are now ahead of it on the same connection.

The slowest trade beside three consecutive writes, in round trips. Each figure is one run of the simulator with one group, on a first version
that had the old margin and made every such call a bulk call after one late attempt.

| Write | TCP window of 256 KiB: before | After | Slow start from 14 KiB: before | After |
| --- | --- | --- | --- | --- |
| 100 KiB | 0.9 | 0.9 | 3.0 | 3.0 |
| 250 KiB | 0.9 | 0.9 | 5.1 | 5.1 |
| 300 KiB | 6.5 | 0.9 | 4.0 | 0.9 |
| 1 MiB | 5.2 | 0.9 | 4.0, and 9 errors | 1.0 |
| 4,000 KiB | 10.1, and 55 errors | 0.9 | 5.4, and 15 errors | 1.1 |

With the window of 256 KiB, the write of 4,000 KiB itself failed before and after. With the new margin it commits in 8.1 s.

**Cost.** With that window, a write of 300 or 500 KiB took 0.6 to 1.2 s instead of 0.2 to 0.7 s. On `forestamp dev`, one of 64 writes of 300 KiB took
1.0 s, which is why those now get a second ordinary attempt. A write from 256 KiB can be late behind an import
or a catch-up on the same link, and gets no redundant copies under packet loss. With three groups and the window of 256 KiB, writes of 4,000 KiB
took 4.6 to 9.9 s with the old margin, instead of 1.3 to 3.7 s.

With windows of 8 MiB, the first large write of a process took 1.2 s instead of 0.13 s, because it waited for the dial. A node therefore now opens
the bulk connection to each connected peer in another region in advance.

**Still open.** A smaller write that exceeds a connection's window delays votes, as a burst of small calls with the same total size would. Any
threshold above the initial window of 14 KiB leaves such sizes, and one that low would put ordinary writes behind imports. It was not tried.

**Tests.** `simulation.TestLargeWriteDelaysNoSmallOneOnLimitedLinks`, `TestWriteOfMegabytesCommitsOnLimitedLinks`,
`TestFirstLargeWriteNeedsOneAttemptOnFastLinks`, `transport.TestBulkConnectionOpensBeforeItsFirstFrame`, `replica.TestIdleReplicaOpensItsBulkConnections`,
`coordinator.TestLargeWriteSharesNoBatchWithSmallCalls`. `TestMediumWriteDelaysNoSmallOneDuringSlowStart` is expected to fail.
