# A valid token expired while the only replica with its records restarted

**Found by** a model-run test of the clients and the change feed.

**Symptom.** After two of three disks had been replaced, a restart of the third replica ended a watch with `TOKEN_EXPIRED`. Afterwards the same token worked.

**Cause.** A reader gave up once a majority lacked the records and the rest was silent for 5 s. A rebuilt replica never had them, which says nothing about the others.

**Fix.** A page states whether its replica has deleted no record since its snapshot. Such a replica counts toward that majority only for a position older than `record_retention_s`.
Since the majority now shows that the retention has ended, the wait for the rest fell to 2 s.

**Cost.** The page has one more field from version 6 on, so the bug remains until `upgrade finalize`. If the third replica is lost for good, such a watch waits, with a report every 10 s, until that is rebuilt or the retention ends.

**Tests.** `feed.TestRebuiltReplicasExpireNoRecentPositionWhileTheThirdIsDown`, `feed.TestPageNamesARebuildOnlyFromVersion6`.
