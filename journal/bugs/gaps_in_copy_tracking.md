# Three ways in which a copy still counted as independent

**Found by.** A model-run reading of the [tracking of copies](report_outvotes_correct_replica.md). Unit tests reproduced the wrong mark in each case; no cluster run was made.
Each could let copies of one wrong value quarantine a correct replica.

| cause | fix | test |
| --- | --- | --- |
| Equal reports of two other regions confirmed each other, although one sender may have been rebuilt from the other. | Only the local replica confirms a report. The region already adopts its copies. | `execution.TestRemoteReportCountsAsACopyUnlessTheLocalReplicaConfirmsIt` |
| The slot at which a node's copy was verified was in memory. After its restart, a node of its region that had not yet asked never learned of the copy. | `SCRUB` holds that slot. | `scrub.TestRegionAdoptsACopyThatWasVerifiedBeforeARestart` |
| The sum of the records omitted the writes of an attempt that every replica had deferred, so such an attempt could [move a value past a pass](moved_copy_outvotes_correct_replica.md). | The sum includes its effects once it resolves. No cut is taken before then. | `scrub.TestRecordChecksumCoversDeferredWrites` |

**Cost.** A report that the local replica never sends, or whose frame is lost, now always marks its slot if another region supplied it.
Sending each replica's mark with its reports would avoid that, but changes every report message.

**Ruled out.** The write of `SCRUB` before a flush adds no wait on a full disk. It uses the reserve, as does the write of `INVENTORY` in the same flush,
and `storage.TestScrubFileIsDurableOnFullDisk` shows that it completes.
