# A majority that was connected only through another group committed nothing

**Found** in the simulator, during [a fix for full disks](nonvoting_replica_admits_puts.md).

**Symptom.** With three regions, one replica was down and the link between the other two was blocked. Both reached the nodes of another group, but their own group stopped until that link returned.

**Cause.** Ballots took relay paths, but heartbeats and announcements did not. Neither replica had the confirmed clock or the reserved slots that a vote needs.

**Fix.** [Announcements are relayed](blocked_link_beside_copying_replica.md). A replica whose majority has only relay paths takes the confirmed time of the other groups in its region.
That still keeps one wrong clock from closing slots far ahead. A node of the fifth release sends none, and the group then stops as before.

**What remains.** Clock samples, records and snapshots need a direct link within the group. A replica that starts or is behind needs one to a current peer.
In a model-run test of ordering, a replica that had missed 3 s left its group without a commit for 45 s, until the direct link returned (3 of 3 runs); after 1 s, commits continued.
`simulation.TestReplicaThatStartsWithoutADirectLinkToItsGroupCounts` and `TestReplicaThatIsBehindWithoutADirectLinkToItsGroupCounts` are the expected failures.

**Test.** `simulation.TestMajorityThatIsConnectedOnlyThroughAnotherGroupCommits`.
