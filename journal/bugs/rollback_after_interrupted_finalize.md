# Two rollbacks after a crash during `upgrade finalize` stop a group (open)

With three regions, one replica has promised the later version, all three crash, and the other two start the earlier release.

**Cause.** After a crash of all its replicas, a group of three needs all three to vote again. The promise makes its node refuse the other two, and only a later
cluster state ends it. In group 0 that state needs the group's own votes; [the cancellation by peers](../rolling-upgrades.md) therefore never commits.

**Workaround.** Start the later release on those nodes again, and roll back once `forestamp upgrade status` shows no promise.

**Test.** `upgrade.TestGroupResumesAfterACrashOfAllNodesDuringFinalize` is expected to fail. It combines the real handshake and quorum rules, without servers.
