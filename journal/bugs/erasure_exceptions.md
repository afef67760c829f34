# A deleted value can outlast the erasure bound (open)

**Found by** a model-run review of the known limits. [The manual](../../docs/operations.md#erase-deleted-values) lists the cases. No further fix was built.

| Case | Why it stays |
| --- | --- |
| A quarantined node, or one that refuses a snapshot during a difference | It receives no deletion, so it could only delete its whole store. That [lost the only correct copy](discard_deletes_only_correct_replica.md). An alert asks for the rebuild. |
| A group without a quorum | It can decide nothing, and its logs may hold the only copy of a commit. |
| A backup or a rebuild that needs the older state | The value is part of that state. Ending the hold would make a copy that outlasts the bound impossible. |
| A write whose ID is ahead of cluster time | Its stored result must last as long as a retry is valid, or the write applies twice. |
| Backups, archives and free blocks | They are outside the data directory. Overwriting a file does not erase it on flash or with copy-on-write. |
| The key's name | Tombstones and the bounds of tables hold it. Removing those was not attempted. |

**Test.** `storage.TestQuarantinedStoreErasesAValueThatItsGroupDeletesLater`, expected to fail. `TestOpenViewDelaysErasureAndShowsInTheMetric` shows the third case.
