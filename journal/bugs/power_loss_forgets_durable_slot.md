# After a power loss, a quorum waited for the snapshot of its third voter

**Found by** a model-run test of ordering, in 3 of 3 runs. Two of five replicas were far behind, and four started after a power loss. Nothing committed until a copy had ended, 58 s later.

**Cause.** A replica that is far behind votes after it has skipped to the slot that a majority holds durably. That slot was only in memory, and only a trusted majority can derive it.

**Options.** Skipping to what the two current stores hold needs no new data, but is wrong. The absent replica may have those slots only as ballots, and after the loss of both stores no state would cover them.

**Fix.** From version 6 on, each chunk of the vote log has that slot in its header, and a start passes it on. It was already a fact that outlasts every process, in the heartbeats of any that did not restart.

**Cost.** Six bytes per chunk. A cluster has the bug until version 6 is active.

**Test.** `simulation.TestQuorumWithTwoCopyingReplicasCommitsAfterAPowerLoss`.
