# A node panicked if its store named a group that its cluster state lacked

**Found by** seed 8500470574 of [the last audit](../sixth-release-audit.md). No release had the bug; [the fix for joining groups](joining_group_pins_records.md) introduced it.

**Symptom.** A node copied a peer's store, restarted its replica, and panicked with an index out of range at its first write.

**Cause.** The store had attempts of an added group, so the node extended its layout beyond its cached cluster state. `View.GetPulledRecordsBound` read the phase of every group of the layout from that state.
The comment on `View.Layout` said that both have the same groups.

**Fix.** A group that the state lacks counts as one that may need records. The other indexes of a state's groups take the group from that state, or check its length.

**Test.** `protocol.TestGroupThatTheClusterStateLacksKeepsRecords`. The seed passes.
