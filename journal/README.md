# Journal

Each file records one design decision: the problem, the options with their figures, what failed, and the choice. Figures are of the commits that
the file names; [the manual](../README.md#documentation) describes the present. [bugs/](bugs) has one file for each bug, with its cause and fix.

The history between 35f793f and 9c5416e is one commit. Commit names from that range only tell builds apart and cannot be checked out, so the designs that
those commits tried and removed survive only as their descriptions here.

## Protocol

- [Choice of protocol](protocol.md)
- [Three rival designs](alternatives.md)
- [Headroom, lateness and pauses](stamping.md)
- [Split votes](split-votes.md)
- [Cluster time](cluster-time.md)
- [Roles instead of one event loop](roles.md)
- [Hot accounts that trade with each other](hot-accounts.md)
- [The evaluator's hand-over, and a bound on substitution](evaluator-hand-over.md)
- [The evaluator's cost](evaluator-cost.md)
- [Execution on several cores](execution-lanes.md)
- [Blocked attempts in a group's outage](group-outage.md)
- [Positions](positions.md)
- [Reads without the log](reads-without-the-log.md)
- [The tail of strict reads](strict-read-tail.md)
- [Time and ranges in transactions](time-and-ranges.md)
- [Deleting a prefix](delete-prefix.md)
- [System rows and the cluster state](system-rows.md)
- [Adding and removing groups](group-life-cycle.md)
- [Moving shards](shard-moves.md)
- [Freezing](freeze.md)
- [Change feed](change-feed.md)

## Membership and recovery

- [Membership without clocks](membership-without-clocks.md)
- [Rejoin without a stop](rejoin.md)
- [Seeds that require commits during their faults](availability-seeds.md)
- [The life cycle and catch-up](life-cycle.md)
- [Outages, rebuilds, erasure and scrubbing](rebuild.md)
- [Cluster identity and trusted empty disks](cluster-identity.md)
- [Rolling restart](rolling-restart.md)
- [The time that a restart takes](restart-time.md)
- [Restart lease](restart-lease.md)
- [Rolling upgrades](rolling-upgrades.md)
- [An extensible peer protocol](peer-protocol.md)
- [Decoding without the layout](tolerant-decoders.md)

## Latency under faults and load

- [Slow nodes](slow-nodes.md)
- [Routing around a slow or paused coordinator](hedging.md)
- [Clients that outlive their region's servers](fallback.md)
- [Overlapping faults](overlapping-faults.md)
- [The first 200 ms of a stall, and its last second](onset-of-a-stall.md)
- [Overload](overload.md)
- [Queueing at a full window](admission-queue.md)
- [The standing queue of an overload](standing-queue.md)
- [The budget of a burst](burst-budget.md)
- [Shares of memory by demand](demand-shares.md)
- [The API's pools, or two traffic classes](api-pools.md)
- [The Go client under overload](client-overload.md)
- [Overload by substitution](substitution-storm.md)
- [Redundant work near the capacity](amplification-near-capacity.md)
- [The slowest decisions on shared machines](decision-tail.md)
- [Latency heuristics and their tests](heuristics.md)

## Network

- [Grid routing or direct sends](grid-or-direct.md)
- [Bytes between regions](cross-region-bytes.md)
- [The cost of many groups](cost-of-many-groups.md)
- [Packet loss](packet-loss.md)
- [Lookups, dials and keepalives](dialing.md)

## Storage

- [Storage: a write buffer and a row cache in front of Pebble](storage.md)
- [Three stores under a memory limit](value-separation.md)
- [Row files and the point index](row-files.md)
- [Collections that keep up](collection-lanes.md)
- [Stores of three sizes](store-sizes.md)
- [The persisted point index](persistent-point-index.md)
- [One pacer for background work, and the late trades of uncached data](background-pacing.md)
- [Why the vote log's syncs took 100 to 700 ms, and the bytes by kind of file](log-sync-stalls.md)
- [Slot records of format 5](record-format.md)
- [A full disk must free itself](full-disk.md)
- [One budget for disk space](space-budget.md)
- [Memory, large reads and a disk that is the limit](memory.md)
- [A bound on the sum of all memory](memory-bound.md)
- [Descriptors, logs and shutdown](process-limits.md)

## Replicas that differ

- [Digests of effects](effect-digests.md)
- [Comparisons that resume](resumable-comparison.md)
- [Confirmation of each result by a second region](result-confirmation.md)
- [A second peer verifies each part of a snapshot](snapshot-verification.md)
- [A replica that is known to be corrupt](quarantine.md)

## Backup and loading

- [A backup that resumes](backup.md)
- [A second replica verifies each shard of a backup](backup-verification.md)
- [Restore](restore.md)
- [Exit code 0 means complete and restorable](backup-completeness.md)
- [Continuous backup and restore to an instant](archive.md)
- [Loading](loading.md)
- [A fence row stops the late batches of an import](import-fence.md)

## Cost and measurements

- [CPU per trade](cpu.md)
- [The cost of a trade in a steady state](steady-state-cost.md)
- [Small costs in a flat profile](flat-profile.md)
- [Thread wake-ups](wakeups.md)
- [Socket I/O outside the tick](parallel-socket-io.md)
- [The cost of each interface](interfaces.md)
- [What the correctness fixes cost](cost-of-fixes.md)
- [Real machines](real-machines.md)
- [Thirty servers](thirty-servers.md)
- [The main job at full size](full-size.md)
- [Where CPU time rose after 35f793f](cpu-regressions.md)
- [One host, against the fifth release](against-the-fifth-release.md)
- [The cost of the fixes at the limits of load and data](cost-of-the-limit-fixes.md)
- [Runs of the third release](third-release-runs.md)
- [Runs of the fifth release](fifth-release-runs.md)
- [Runs of the sixth release on one host](sixth-release-runs.md)
- [What the fixes of version 6 cost](cost-of-version-6.md)
- [Runs of `peak_faults.toml`](peak-faults-runs.md)
- [Further measurements](further-measurements.md)
- [The load generator](load-generator.md)
- [What an operator sees](monitoring.md)

## Testing

- [Deterministic simulation](simulation.md)
- [Calibration of the simulator](simulator-calibration.md)
- [Seeds that replace a running process](replacement-seeds.md)
- [The simulator lacked the leases of a snapshot](simulated-snapshot-leases.md)
- [History checker](history-checker.md)
- [Promise audit](promise-audit.md)
- [Contradictions and dropped promises](promises-reconciled.md)
- [Release checks: seeds, upgrades and earlier bugs](release-checks.md)
- [The last audit of the sixth release](sixth-release-audit.md)
- [A test suite that passes on 2 cores](test-suite.md)
