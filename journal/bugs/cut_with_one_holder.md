# After a pause of all nodes, a backup or an export could not be verified

**Found by** a model-run test of backups.

**Symptom.** With all six nodes paused for about 2 s while eight commands started, 9 of 144 commands failed, because no second replica confirmed their rows.

**Cause.** The request for the cut arrived at about the time of its slot. Some replicas had passed it, and the command accepted one holder.

**Fix.** A cut with fewer than two holders in a group is released and taken again. The third attempt accepts one, since the host may reach no other. The same run then had 0 failures in 152.

**Cost.** Two further cuts, each 2 s ahead, for a host that reaches only one replica of a group.

**Test.** `backup.TestCutThatOnlyOneReplicaHoldsIsTakenAgain`.
