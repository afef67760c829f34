# `checksum` waited six hours for a replica without a current state

**Found by** an independent, model-run test of the operator's tools, while a replica waited for disk space for a snapshot.

**Cause.** The replica accepted a cut that it would never reach, and the only deadline was that of hashing the whole store. The command also reported a failure only after all other nodes had finished.

**Fix.** The command refuses a replica that copies or awaits a snapshot, and ends at the first failure. A node gives up after a minute without the cut, as for a backup.
Admin connections send pings, so any call to a paused node ends within a minute.
The first version also refused a replica for 2 s after its installation, by its outdated progress. A ready replica is now never refused.

**Tests.** `admin.TestChecksumEndsIfTheReplicaDoesNotReachItsSlot`, `TestChecksumsEndWithTheFirstFailure`. The pings have no automated test.
