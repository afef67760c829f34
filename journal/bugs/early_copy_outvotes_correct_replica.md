# A copy from before a finding outvoted the correct replica

The project's own journal recorded it as a limit. A replica that had copied a wrong value formed a majority with its source.

**Cause.** Only a snapshot that followed the finding excluded a replica from the majority.

**Fix.** `SCRUB` records the first slot that the store took from a peer. The replica counts only for rows whose versions precede that slot, because later writes may derive from the copy.
A round therefore compares the rows of a span without a majority. A complete pass in which all replicas agree clears the slot.
Excluding the whole replica was rejected: one rolling restart under load would disable quarantines for a pass.

The cost is that, for one pass after a copy, a difference in a later row can remain without a majority, and both sides then keep serving.
A wrong value is still served until a round reaches it. Later fixes cover [another group's reports](report_outvotes_correct_replica.md)
and [a value that moves during a pass](moved_copy_outvotes_correct_replica.md).

At first all quarantine tests then waited until every replica had flushed the row and had no mark. A model-run review noted that this would hide a needless mark.
They again wait only for the flush on the altered replica, and fail on a mark of a replica that took no effects from a peer. Those that crash all nodes before they expect a majority still wait for every flush:
without that, the third replica copied the row from a peer's records in 1 of 24 runs, and such a copy must not count.

**Test.** `TestReplicaCountsOnlyForRowsFromBeforeItsFirstCopy`, `TestCopyIsVerifiedOnlyByAgreementOnEverySpan`, `TestCopyFromBeforeAMismatchOutvotesNoReplica`.
