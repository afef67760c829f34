# A stall of all disks made every window refuse its queue

**Found by** one of three runs of `hot_overload.toml` on a contended host: 24,898 trades had no result for 2 s, 17 s after the burst. That is 0.6 s of its load.
The run was not traced, so it is not proven that this was its cause. In three later runs on a quiet host, every trade had a result from 1.3 s after the burst. They had 1.92 to 2.54, each time
during [slow syncs of the shared disk](shared_disk_syncs.md).

**Cause.** A call waits for admission only while it is predicted to finish. The prediction added its groups' delay to the time that it had waited. That delay is the age of the
oldest backlog, and peaks just before the backlog ends, because nothing has been admitted meanwhile. A call that had waited 400 ms thus seemed to need another 400, its wait
counted as expired, and the window refused its whole queue. Two of three groups were idle 100 ms later.

**Fix.** The delay counts from the call's arrival.

An eighth of the scenario in the simulator, with all disks stalled for 600 ms. Seeds 1 to 3, of 18,000 trades each:

| cost of an attempt | without a result, before | after |
| --- | --- | --- |
| 240 µs, about 70% of the capacity | 2,344; 1,715; 1,950 | 0; 0; 0 |
| 310 µs, about 90% | 3,091 to 3,323 | 292; 905; 356 |

**Cost.** The backlog is now served, so trades exceed 1.75 round trips for 2.6 s after the start of the stall instead of 1.1. Bursts of five times the capacity did not change: in nine pairs of runs with three sizes of
the base window, the results and the unknown outcomes differed by under 1%. Nothing was measured on real processes.

**Wrong guesses.**

- [Load that moves between coordinators](../demand-shares.md#load-that-moves-between-coordinators). Without that rule, nine runs with stalls of 300 to 600 ms had exactly the same refusals.
- State that the burst leaves behind. A stall of 300 ms of all nodes and clients, 8 s after a burst, left no trade without a result at two thirds of the capacity.
- Stalls of 300 ms at that load, of one node, or of all nodes, clients, disks, executions or evaluators. None refused a call, nor did that of all nodes and clients at the full scale.

## Near the capacity

The remaining refusals were taken for a backlog that drains too slowly. A trace of one coordinator's windows showed three other causes:

1. **A backlog counted as the start of an outage.** A group's frontier also trails while execution works off a backlog. The budget of an outage then admitted nothing for 600 ms, until the groups were idle.
   A group now counts as stalled only while its frontier does not advance.
2. **A group's queue counted against its hot partitions.** Their windows allowed for 170 ms of delay while every call waited 250, so they served less than the load. A partition's delay now counts beyond the queue delay of the groups that are not overloaded.
3. **Hedges after a stall of all nodes and clients.** About 1,500 joined the backlog, and the rate of results fell to half for a second. A hedge is now refused while one of its groups is busy and 200 ms late.

Trades without a result, of 18,000, at about 90% of the capacity. The first two fixes were not measured apart.

| stall | before, 6 seeds | with fixes 1 and 2, 11 seeds | with all, 11 seeds |
| --- | --- | --- | --- |
| all disks, 600 ms | 104 to 468 | 0 | 0 |
| all nodes and clients, 300 ms | 520 to 3,733 | 0 to 873, and 0 in one | 0 in ten, and 56 |

A twelfth seed ends before its stall: the step from idle to that load takes 1.87 round trips, where the test allows 1.75. It passed before [the budget of a burst](../burst-budget.md).

**Cost.** If a node pauses while a group is that late, its calls for that group wait for it. The backlog is served, so the median trade of the next 2.6 s takes about 2.5 round trips.

**Tests.** `simulation.TestStallOfAllDisksRefusesNothing`, `TestStallOfAllDisksNearTheCapacityRefusesNothing` and `TestStallOfAllNodesAndClientsNearTheCapacityRefusesNothing`;
`coordinator.TestBacklogOfAGroupCongestsNoneOfItsPartitions`.
