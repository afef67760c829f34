# Flushes waited for a compaction that was paced

**Found by** a model-run test of the store on real processes: on a disk of 20 GiB with 3.5 to 4 GiB free, writes with responses of 50 KB stopped a node for over 63 s while its disk was idle.

**Cause.** Flushes wait while level 0 exceeds a quarter of the free space. The rate of compactions rises with the depth of level 0, which then could not grow, and stayed at 3 MB/s.

**Fix.** The condition that stops flushes also gives compactions their urgent rate. The first case then passed three runs of three. One of them still refused writes for 3 s, because the rate rises only once flushes wait.

**Test.** `lsm.TestCompactionThatFlushesWaitForRunsAtTheUrgentRate`.
