# Slow syncs of a shared disk fail `skewed_data.toml` (open)

**Found by** every run of the scenario in [a trace of the vote log's syncs](../log-sync-stalls.md).

**Cause.** Its 15 nodes write 400 MB/s to one disk, whose syncs then take 50 to 170 ms for seconds at a time. All replicas of a group are slow together, so no majority avoids the wait.
A moved value is written three times in each region: in a report, in a record's write, and in a row file.

**Not fixed.** Spreading the writes evenly did not end the episodes. Fewer bytes are untried.

**Test.** `simulation.TestSlowSyncsOfAllDisksKeepTheContract` is expected to fail. It models the latency, and not the volume that is its likely cause.
