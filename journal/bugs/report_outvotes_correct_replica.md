# A report with a wrong value outvoted the correct replica of another group

**Found by.** An independent, model-run test of the scrubber.

**Symptom.** A balance was altered on us-0. While eu-0 restarted, a transfer to group 1 depended on it, and eu-1 used the report of us-0. us-1 and eu-1 then
outvoted ap-1, and the advised rebuild deleted the only correct copy.

**Cause.** Only snapshots and records counted as copies. A value also crosses regions in a report: from a substitute, by a pull, through an evaluator
that a substitute feeds, or from a local replica that has itself copied it.

**Fix.** The executor keeps a hash of each report of another region that a write uses, and of the evaluator's reports during a subscription. An equal report from the local
replica confirms it; at first, so did [two other regions](gaps_in_copy_tracking.md). Otherwise its slot counts as copied after 2 to 4 s, or after a restart. No write waits for that.
Before a replica gives evidence, to a round or to `checksum`, it adopts the copied slots of the other nodes of its region. Nodes pass on only their own, so the marks of a region can clear.

| option | why it was not built |
| --- | --- |
| Count every report of another region as a copy | A busy cluster has slow nodes all the time, so no recently written row would have a majority. |
| Advise no rebuild while another group differs | The altered row may have been overwritten or moved, or be days ahead of the pass. |

**Cost.** A hash and a map entry for each tracked report, a lookup for each report while any is unconfirmed, and per round one query of each node of the region and one write of `SCRUB`.
A copy on one node now excludes the later rows of its whole region, for up to two passes. So does a node that is down, until it answers. A difference in such a row
can remain without a majority, as the one above does: `status` says "rebuild none of them".

**Test.** `TestValueFromAnotherGroupOutvotesNoReplica`, `TestRemoteReportCountsAsACopyUnlessTheLocalReplicaConfirmsIt`, `TestEvidenceEndsWhereANodeOfTheRegionMayHaveCopied`,
`TestAlteredReplicaIsQuarantinedDuringWritesToSeveralGroups`.
