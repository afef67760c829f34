# One crash after a power loss stopped a group whose third replica was catching up

**Found by** a model-run test of ordering, in 2 of 2 runs. All three replicas started together, and one copied a snapshot. After the crash of another, nothing committed until that one returned.

**Cause.** A process that starts while its peers do not vote becomes a participant of a new generation, and a participant took no fence. It claimed its replica only after it had
caught up and accepted states. By then no quorum was left to confirm the claim.

**Fix.** A participant that is neither trusted nor voting takes a fence as a learner does, and claims at once. The argument is the learner's: a majority of voters knows its incarnation, so their
reservation bounds every ballot of an earlier one. `TestExhaustiveMembership` gave a participant only states, and so passed without reaching the new step. It now also gives it announcements, and detects a fence that covers no slot.

**Mixed releases.** Only the starting process changes. Peers of the fifth release already acknowledge every incarnation and confirm every claim.

**Test.** `simulation.TestCopyingReplicaReplacesACrashedOneAfterAPowerLoss`, and the [availability seeds](../availability-seeds.md).
