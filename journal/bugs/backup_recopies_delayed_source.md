# A backup copied a group from one slow source again and again

**Found by** an independent, model-run test of the operator's tools, in 3 of 3 runs. With a one-way delay of 1.2 s to its source, the command had deleted five complete copies after 124 s, and still ran.

**Cause.** That source answered exports, but no probe within 3 s, so [its parts were discarded](backup_source_rebuilt_after_checksum.md) and copied from it again.

**Fix.** Such parts are now [compared with another replica](backup_discards_complete_copy.md). The same steps then ended after 35 s, with one copy.

**Test.** `backup.TestAnotherReplicaConfirmsThePartsOfAnUnreachableSource`.
