# Two tests were too weak, and one was flaky

**Found by** the model-run [review of changed tests](../promise-audit.md) and [repeated runs](../test-suite.md).

| test | cause | fix |
| --- | --- | --- |
| `CheckInvariants` tolerated a healthy replica that installed a snapshot. | It repeated a refused comparison of checksums. | It does not, and no node's count of installed snapshots may change once all are healthy. All its callers passed. |
| The backup test of a missed clock step passed if the result of `GetReadSlot` was ignored. | The call itself lasts until the region has seen the step. | `TestCutFollowsTheLatestReadSlotOfAnyGroup` gives a mock replica a read slot an hour ahead of every cluster time, and fails with that change. |
| `TestInvariantsHoldThroughEveryEventKind` failed now and then. | Its six servers synced to the host's disk, so one stall of that disk stopped all of them for its load of 4 s. | Its data is on tmpfs, where one exists with 1 GiB free, and its limits are unchanged. It first omitted the syncs instead, which a model-run review found weaker. |

With syncs blocked for 5.4 s from just before the load, the last test committed no trade in 2 of 2 runs before the change, and passed 2 of 2 after it.

**Still open:** `scenarios/extra/disk_bound.toml` on a disk of 190 MiB/s. Its limit of 760 reads/s, each of about 90 KiB, needs about 70 MiB/s if
one replica loads each value, and 200 MiB/s if all three do. The limit is thus attainable there, and the scenario is unchanged. One run on a host where other work used
23 of 32 cores completed 4% of the reads and 9% of the trades in the worst region; it kept every invariant and recovered. What is missing is throughput.
