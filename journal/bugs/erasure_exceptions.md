# A deleted value can outlast the erasure bound (open)

**Found by** a model-run review of the known limits. [The manual](../../docs/operations.md#erase-deleted-values) lists the cases.

**Fix for a quarantined node.** It receives no deletion, so it kept every value that its group deleted later. It now deletes its store after seven eighths of the bound, unless a difference without a majority names it.
By then a majority of every group is ahead, and the node could serve again only from a snapshot. With a bound of 120 s, a real process erased such a value 106 s after the quarantine, restarted, and was rebuilt.
The cost is that its rows are no evidence after 26 days by default.

**Tests.** `storage.TestQuarantinedStoreErasesAValueThatItsGroupDeletesLater`. `TestRecordIsErasedWhileAnotherGroupIsDown`, which is expected to fail, shows the second case below, and `TestOpenViewDelaysErasureAndShowsInTheMetric` the third.

**What remains.** In the first four cases, erasing the value would break a promise about the data.

| Case | Why it stays | What reports it |
| --- | --- | --- |
| A node that refuses a snapshot, or is quarantined, during a difference without a majority | It could only delete its whole store. That [lost the only correct copy](discard_deletes_only_correct_replica.md). | `ForestampReplicasDiffer` |
| A group without a quorum | It can decide nothing, and its logs may hold the only copy of a commit. | `ForestampErasureLate` |
| A backup or a rebuild that needs the older state | The value is part of that state. Ending the hold would make a copy that outlasts the bound impossible. | `ForestampErasureLate` |
| A write whose ID is ahead of cluster time | Its stored result must last as long as a retry is valid, or the write applies twice. | Nothing. The lead is at most a day, which fits if that and `request_window_s` are within a quarter of the bound, as by default. |
| Backups, archives and free blocks | They are outside the data directory. Overwriting a file does not erase it on flash or with copy-on-write. | Nothing |
| The key's name | Tombstones and the bounds of tables hold it. Removing those was not attempted; the promise covers values. | Nothing |
