# Two rollbacks after a crash during `upgrade finalize` stopped a group

With three regions, one replica has promised the later version, all three crash, and the other two start the earlier release.

**Cause.** After a crash of all its replicas, a group of three needs all three to vote again. The promise makes its node refuse the other two, and only a later
cluster state ends it. In group 0 that state needs the group's own votes; [the cancellation by peers](../rolling-upgrades.md) therefore never commits.

**Fix.** A node drops its promise once a majority of its group has shown the earlier release in handshakes since that promise. A member that has promised cannot start that release, so the attempt has failed.
A minority proves nothing, since those may be empty disks in place of members that have promised.

**What remains.** [The rollback of a minority](minority_rollback_stops_group.md) still stops the group. The attempt can still succeed if that majority are all other directories, or are all upgraded again and promise within the 5 s of its one round. The node may then start the earlier release
once more. Every node that has kept its promise refuses it, and it exits when it learns the active version from that handshake.

**Tests.** `upgrade.TestGroupResumesAfterACrashOfAllNodesDuringFinalize`, `TestPromiseEndsOnlyIfAMajorityOfTheGroupHasRolledBackSince`.
