# An isolated region refuses snapshot reads of the accounts that were trading (partly open)

**Found by** a model-run test of reads with real processes. One machine of a region was cut off 100 ms before the other. Every read of two trading accounts was then refused for the whole partition, although it had no bounds, and so were some reads of one.

**Cause.** A replica read only at its newest slot. A write up to that slot could lack another group's report for good, and two groups that had stopped at different slots had none in common.
The table of last writes also began with a replica's first read, so an absent key or a scan seemed to have changed just then.

**Fix.**

- A read takes the slot before a write that has been unresolved for 250 ms, if its bounds permit. That also serves blocked partitions while another group is down.
- The table now holds resolved writes, from the replica's start.
- Each replica keeps the states that its last writes have replaced (`execution/prior_states.go`). If one report is overdue, the coordinator asks the other groups for exactly its slot. That request needs version 6.

**What failed.** With only the first two changes, the case passed once in three runs. The replica that stayed connected took the missing reports from other regions, and so resolved the trades.
Keeping prior states only while a neighbor seems slow would miss the writes before that detection.

**Cost.** Each write copies the prior state of its keys, and updates one cell per partition. On a saturated host, `BenchmarkExecution/one_group` took 22.3, 24.2 and 23.8 µs of CPU per attempt instead of 21.6, 23.2 and 22.8, in alternating runs. The states take about 3 MiB at the default memory budget.

**Open.** A replica keeps no prior value over 4 KiB, none for a `deletePrefix` or for effects that it has copied, and only those of its last 10,000 to 20,000 small keys. A read of several groups that needs one is still refused.
Closing that needs a store with several versions of each row.

**Tests.** `simulation/isolated_reads_test.go`, where `TestIsolatedRegionServesTheStateBeforeADeletePrefix` is expected to fail. `execution.TestLocalReadsMatchSerialModel` compares reads at earlier slots with the model.
