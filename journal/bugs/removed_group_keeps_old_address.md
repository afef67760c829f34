# New nodes dialed outdated addresses of the group that their change removed

**Found by** a model-run test of the operator's tools, in 3 of 3 runs.

**Symptom.** A group's addresses were changed in the cluster files, and a later change replaced that group. The new nodes were `unavailable`, and refused its keys until the change ended.

**Cause.** `apply` stored new addresses only for the nodes that the target names. The new nodes' file omits the group, so they had only the addresses of an earlier `apply`.

**Fix.** A group that the target omits is stored with the addresses that the applying node uses.

**Test.** `resharding.TestGroupThatTheTargetOmitsIsStoredWithItsCurrentAddresses`.
