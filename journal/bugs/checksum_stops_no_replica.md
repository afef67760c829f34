# A replica that `checksum` had found wrong kept serving

**Found by** a model-run review of the known limits.

**Symptom.** The command printed "a majority contradicts it". Unless the operator stopped that node, it served the wrong row until the background pass got there, in up to 3 days per TB.

**Cause.** The command compared the checksums itself, and told no node.

**Fix.** At its end it sends the first 16 differing shards of each group to that group's replicas. The leader of the next rounds compares those whole, at `snapshot_rate_mib_per_s`, and the usual verdict follows.
A verdict from the command was rejected: it would be a second path to a quarantine, from sums of steps that may be hours old. The list is only in memory, because its loss merely leaves the shard to the pass.

**Cost.** The admin service has one more method. The pass pauses for at least one round of 15 s per shard.

**What remains.** Nothing follows with `scrub_rate_mib_per_s = 0`, or if the leader or the wrong replica restarts before that round. These stay as documented:

- A shard that moves between two steps may be hashed in neither group. The move reads each of its rows in an attempt, which the digests of effects cover.
- The command fails for one request window after a repair, because the stored results do differ until they expire.
- Deleting `SCRUB` or `DISPUTE` serves the doubted rows. That is its purpose, for a group that has no majority without them.

**Tests.** `localcluster.TestReplicaThatChecksumContradictsIsQuarantined`, `scrub.TestPrioritizedShardsAreComparedWholeAndMoveNoPass`.
