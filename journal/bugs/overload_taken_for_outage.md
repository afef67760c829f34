# An overload was treated as the outage of a group

**Found by** a model-run load of cross-group scans, and a model-run reading of the coordinator.

**Symptoms.**

- In the simulator, 8,000 trades with a scan per second between two accounts got 4,974 refusals with `UNAVAILABLE`, "other group is unavailable",
  while every group was healthy. A client tries further nodes at once after that code.
- In the coordinator's test, a shortage of API memory ended admitted writes with `NO_RESULT` while their group was 1 s or 3 s behind, but advancing.

**Cause.** A partition or a group counts as blocked by its delay alone. That suffices to admit nothing more, but does not show a failure.

**Fix.** A blocked partition is `OVERLOADED` unless some group is blocked. Calls are ended early only while the frontier of a blocked group has
not advanced for 800 ms plus four round trips.

**Cost.** Calls in a long backlog keep their API memory, so others are `OVERLOADED` instead. In an outage, the memory is released later by up to two
sampling intervals of 100 ms.

**Tests.** `simulation.TestOverloadOfHotPartitionsByScansIsNotReportedAsAnOutage`, `TestMemoryShortageEndsNoCallOfABackloggedGroupThatAdvances`.
Two tests expected `UNAVAILABLE` for a blocked partition without any failed group; they now have one.
