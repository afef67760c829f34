# A full disk in a source prevented the addition of a group

**Found by** a model-run test of topology changes. With one node of group 0 `disk-full`, `topology apply` refused to add a group with empty disks.

**Cause.** The health check refused a full disk in every active group of the change. It also did not count a full replica toward the healthy majority, although the disks of a group usually fill together.

**Fix.** Only a full disk of a group that has yet to receive shards is an obstacle. A full replica of another group counts while it votes.

**Test.** `resharding.TestOnlyTheFullDiskOfADestinationIsAnObstacle`.
