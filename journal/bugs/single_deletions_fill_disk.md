# The stored results of deletions filled a nearly full disk for good

**Found by** an independent, model-run test of full disks.

**Symptom.** On a `disk-full` node of 300 MiB, 400 clients deleted one receipt per transaction. After 350,000 the last block was gone, and every call was `UNAVAILABLE` until the disk was enlarged.
Deletions that also read their keys did the same far sooner.

**Cause.** Each deletion stores a result for the request window: about 90 bytes, or the value that it has read. A receipt frees about 30. Admission never limited deletions, and only a flush, which needs space, expires results.

**Fix.** Below twice the `disk-full` threshold, each node computes the rate of results that its disk permits: a quarter per second of the free space above three quarters of the headroom,
plus a quarter of the headroom per lifetime of a result. The second term keeps deletions going, and cannot reach the floor of flushes. Heartbeats carry the rate of a majority to all coordinators, which share it.
A deletion reserves its largest possible result, and is charged the actual one. Beyond the rate it waits as in an overload, and is then `OVERLOADED`.
Version 5 has no such field, so until the upgrade is finalized a coordinator [estimates the rate](upgrade_limits_deletions.md).

| option | why not |
| --- | --- |
| Refuse all deletions below a second threshold | They would stop for a whole window at a time, including those that free much. |
| A fixed rate while the group is full | Deletions that read their values need as much as they free, and would get about one value of 400 KB in 20 s. A burst just above the threshold would be unlimited. |
| Expire results without a flush | A replay after a crash needs them to recognize duplicates. |
| Store no result, or a shorter one | A retry would delete a later value. The ID, the digest and the position alone exceed a receipt. |

**Results,** one run each, on a contended host:

| workload | outcome |
| --- | --- |
| Single deletions, window of 300 s | 548,027 in 700 s, never under 180 per second over 10 s; at most 279 of 300 MiB used |
| Single deletions, window of 10 s | All 1,200,000 in about 245 s, without a refusal; 253 MiB used afterwards |
| The same with 300 s, three regions and two groups | 346,943 in 240 s, without a stall; at most 272 MiB used on the node observed |
| Get and delete of 538 values of 400 KB, 200 clients | All in about 190 s, with no gap over 1.6 s |

**Cost.** The 1,200,000 results of that test take more space than the disk has after all its receipts are deleted, so they must be spread over several windows, and the test times out with the default one. Batches are [limited by their size](batched_deletions_fill_disk.md).
A deletion with a get reserves 1 MiB, so on a nearly full disk of a few hundred MiB only a few are in flight.

**Tests.** `space.TestResultsOfDeletionsNeverFillTheDiskAndNeverStop`, `health.TestDeletionRateOfAMajorityReachesEveryNode`, and those in `coordinator/deletion_budget_test.go`.
