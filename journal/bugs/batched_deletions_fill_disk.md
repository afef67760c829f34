# Batches of deletions of long keys took the last block of a full group

**Found by** an independent, model-run test of the [limit on deletions](single_deletions_fill_disk.md). The previous release has the bug too.

**Symptom.** Another program left 14 MiB of 300. Three clients deleted 1,000 keys of 900 bytes per transaction. After 5 batches no space was free, and every get and deletion was `UNAVAILABLE`.

**Cause.** The limit charged only the stored result, about 1 KB. The 900 KB of keys went to the vote log, the records and the tombstones without a limit, and each coordinator admitted one call of any size.

**Fix.** A deletion is also charged three copies of its request, weighted by their lifetime of about 10 s. One that exceeds 10 s of its coordinator's share is refused like a put, with the advice to delete fewer keys.

**Results,** with disks of 300 MiB, 45 s of load and a contended host:

| key bytes | free MiB | before | after |
| --- | --- | --- | --- |
| 900 | 14 | The group stopped in 2 of 2 | All keys deleted in 2 of 2 |
| 900 | 28 | All deleted, without a refusal | All deleted, with 39 refused batches |
| 300 | 8 | All three disks without a free block, in 1 of 1 | The group served, but one disk had no free block, in 2 of 2 |
| 100 | 14 | 116 batches; one disk without a free block | 107 and 78 batches; one disk without a free block in the first |

**Cost and limits.** Large batches are slower or refused on nearly full small disks, and other deletions wait behind their debt. Tombstones stay until a compaction.

**Second fix.** Only the home group's budget was charged. Through that gap, a model-run test filled two of three disks in 2 of 4 runs, with batches whose first key was in another group. A deletion over 256 bytes now waits for the budget of each of its groups,
and is charged to all. Each logs the whole request, so batches that span several nearly full groups are slower. Those runs on real disks were not repeated.

**Tests.** `coordinator.TestDeletionsOfLongKeysAreLimitedByTheirRequestSize`, `coordinator.TestDeletionsOfLongKeysAreLimitedOutsideTheirHomeGroup`. `TestKeysOfADeletePrefixAreLimitedOutsideTheHomeGroup` is expected to fail.

**What remains.** The budget is that of a majority, so that one full disk does not stop the deletions of its group, and that disk can run out. Smaller requests are not charged outside their home group, nor are the keys that a `delete_prefix` finds,
which its coordinator does not know at admission.
