# Slow syncs of a shared disk fail `skewed_data.toml` (open)

**Found by** every run of the scenario in [a trace of the vote log's syncs](../log-sync-stalls.md). Three later runs on a quiet 32-core host had a p99.99 of ∞, 3.22 and 4.51, with syncs of up to 663, 206 and 229 ms.

**Cause.** Its 15 nodes write 380 MB/s to one virtual disk, about 150 of them to new blocks. [A probe without the store](../log-sync-stalls.md#the-disk-without-the-store) gets such syncs from even appends alone.
All replicas of a group are slow together, so no majority avoids the wait. A moved value is written three times in each region: in a report, in a record's write, and in a row file.

On 15 separate machines of 4 cores, which lost 0.1 to 1.8 cores to their hosts, one run without the emulated jitter had no trade above 2.2. Its p99.99 of 2.05 and median of 1.31 still missed the scenario's limits.

**Not fixed.** Spreading the writes evenly did not end the episodes. Overwriting ends them in the probe, but a store that grows has nothing to overwrite. Fewer bytes are untried.

**Test.** `simulation.TestSlowSyncsOfAllDisksKeepTheContract` is expected to fail. It models the latency, and not the volume.
