# Erasure stopped on a nearly full disk (partly open)

**Found by** an independent, model-run reading of the code. A test of the store reproduced it.

**Symptom.** Deleted values stayed in the files for as long as the disk had no room for a compaction of 64 MiB.

**Cause.** The pass retried that step for ever. No later pass began, so row files were not erased either.

**Fix.** A step over users' keys that does not fit replaces one table's range at a time, as the [shrinker](deletions_fill_disk.md) does.
That needs 1% of the disk free. Below that, a second test showed the same stall, so a pass that lacks space now ends when the next is due. It does not count as complete, so
`erasure_lag_seconds` keeps rising. Row files are then erased in every period.

One row file without room for its copy likewise kept every later pass from beginning. That pass now also ends when the next is due.

A copy of a snapshot to a store that was already discarded also waited for space without end, and kept its rows and the vote log. That wait now ends when erasure requires the next discard.

**Tests.** `storage.TestRowFileWithoutRoomForItsCopyDelaysNoLaterErasure`,
`storage.TestCopyToADiscardedStoreStopsWaitingForSpaceWhenErasureIsDue`, `storage.TestValuesAreErasedWithoutRoomForACompaction`, `storage.TestRowFilesAreErasedWhileNoCompactionStarts`, and
`storage.TestInlineValueIsErasedWhileNoCompactionStarts`, which is expected to fail, but requires the lag that fires `ForestampErasureLate`.

**Open.** Under 1% free (within 8 to 256 MiB), no table is rewritten, so a value that an earlier release stored inline stays. By the code, so does one in a row file without room for twice its live rows.
Both kinds of file are immutable, so a lower threshold would only move the limit, and would take the space that deletions need. Expired stored results left their tables without a compaction in two trials.
Two further ways were considered and not built. Overwriting a row in place could tear a page that it shares with live rows, so it needs a journal of pages. Discarding a store that still
follows its group would cost a replica, and would leave the value on a majority that is equally full.
