// Package simulation runs production nodes on a simulated network, disk and
// clock. One seed determines the topology, the workload, the faults and every
// delay, so a failure replays exactly.
//
// docs/simulator.md has the commands and the ranges of seeds.
//
// # A simulated node
//
// Each of the five roles has a mailbox and a wake-up delay of its own. Frames, calls, disk completions and timers wait for the node's next
// tick; a lazy envelope wakes nothing, and a full mailbox drops input from other nodes. In half of the seeds a step takes CPU time in
// proportion to its inputs, and its outputs leave at its end.
//
// Every field of node.Tuning and the queue memory vary by seed, and in half of the seeds also by process. The values include queues of 16
// KiB, one attempt per step and immediate deferral, so catch-up by effects, deferral and refusals are common.
//
// In most seeds each frame has its own delay. In one of ten, and in the tests of restarts under load, frames travel on connections as in a
// server: they queue during a dial of three round trips, arrive in order, and wait for a congestion window that starts small and grows only
// while it is used.
//
// A scripted run may instead set profile.ServerCosts. Its nodes then have the threads and the tick of a busy server, and measured costs.
//
// # Phases of a seed
//
//   - init: 1, 3 or 5 regions with 1 to 4 groups (3% of seeds: 5 to 12) start from empty disks. Requirement: every node becomes ready.
//   - outage: in one seed of 10, a group loses its majority under load for up to 5 s while the other groups restart; it may last through
//     the next phase. Requirement: a write to another group commits, if that has the default queue memory.
//   - faults: requests under a random subset of the faults, for 0.5 to 8 s; one seed in 100 runs up to 100 s. Requirement: safety.
//   - quorum: each group keeps only a trusted majority connected; failing that, one more intact replica; failing that, all. Requirement: a
//     write to every group that reads every partition commits.
//   - healed: every node and link returns; wall clocks may stay wrong. Requirement: every replica is ready, rebuilt and caught up; every
//     call has its reply.
//
// Each progress requirement has 30 s of simulated time. After the faults, an operator attests the nodes that ask for it, but only if the
// history shows a state in which the group may wait. If a member of a trusted majority that once lost writes learns of a higher incarnation
// of itself, it counts as restarted. One more intact replica is then connected or, if there is none, the whole group.
//
// # Faults
//
//   - frames: loss up to 25%, duplication, reordering, delays up to 4 s that outlive their sender, truncated frames, invalid batches.
//   - links: one-way and two-way isolation of a node, regions or a group; random sets of blocked or slow links.
//   - processes: pause, one starved role, throttling to 1 ms in 8 to 16, drain, crash, region crash, rolling restart, power loss just after
//     an acknowledgement, a coordinator that dies with only some frames sent, a replaced process that keeps running.
//   - disks: stall, loss of unsynced writes, empty disk, old disk, the next loss as soon as a rebuild ends.
//   - recovery: majority rotation: a bare majority commits, then the network switches to another majority whose shared replicas restart or
//     lose writes.
//   - clocks: drift up to 10%, a whole group at 0.1 to 2 times the true rate, steps of wall and monotonic clocks, errors up to 24 hours, a
//     group that falls behind unnoticed so that its timestamps contradict real time.
//   - load: bursts of conflicting trades, a busy coordinator, 1 MiB requests, backup cuts.
//
// Every 16th seed, if it has several groups, combines early deferral and deletion of records with successive disk losses and power losses.
//
// Lost writes stay within the fault model: a minority of a group, at most one of them with an old disk, each counted until it is rebuilt.
// The disk uses the freedom that internal/state allows. Reads complete at once, or late and out of order, and may see later batches,
// durability lags or comes only on request, and the log and the records are deleted as early as permitted.
//
// Clients send every condition and operation kind on a few keys, and trades between hot accounts near a zero balance. They retry through
// other regions, send concurrent and late duplicates, hedge to the standby, and misuse request IDs.
//
// # Replacement seeds
//
// From seed 1,000,000,000,000 on, one group of three or five replicas with correct clocks runs these steps, once or twice. Each process has
// its own directed links, some of them delayed by up to 2 s. Allow 3 core-hours for 100,000 of these seeds.
//
//  1. A process restarts or installs a snapshot, and is paused or cut off at a random point of its admission.
//  2. A replacement starts on an empty disk or a copy; with five regions often two at once. A node's two processes may take turns with the
//     peers.
//  3. The replacements commit with a bare majority, whose other members then lose their disks as far as the fault model permits.
//  4. The links change up to four times, amid further restarts, pauses and snapshots, and every process gets a request.
//
// The earlier process counts as lost writes only if it is readmitted, or runs on an old copy or an attested directory. A quarter of the
// seeds omit the random deviations from steps 2 to 4. In half of all seeds the operator already works during the faults. Every seed ends
// with the healed phase.
//
// # Availability seeds
//
// From seed 2,000,000,000,000 on, faults of one group last until a later step ends them: crashes, power loss, stalled disks or execution,
// pauses, blocked links, empty or old disks and a second process. A snapshot ends only in a step of its own. A model derives from the
// faults which processes docs/guarantees.md counts in a quorum. Whenever one is connected, it must commit within 15 s, and keep committing.
//
// # Checks
//
//   - The history is strictly serializable (history checker). Calls are timed at the node, which gives the tightest intervals.
//   - A request has one result, with the position of the attempt that stored it. An acknowledged write has a stored result, and one
//     reported as not committed has none.
//   - Every audit sees a constant sum of balances and one owner per item.
//   - Replicas of a group have the same writes in each slot, with the same version and effects, whether recorded or deferred. A store's
//     entries are exactly those effects in slot order. Checksums are equal whenever no write is deferred.
//   - A replica casts one first vote per slot and generation, whichever of its processes does.
//   - All copies of a report, and of a result, are equal. No report exists before every earlier conflicting attempt has all its reports.
//   - Records are deleted only once a majority of every group has durably resolved their slot, and that still holds after each rebuild. A
//     cut holds no deferred attempt.
//   - No write follows a freeze until a later unfreeze, and none is refused outside one. Cluster states of one epoch are equal, and the
//     latest reaches every node.
//   - Each call gets one reply, no node panics or spins, and nodes keep the storage contracts.
//   - The fixed seeds reach every counter of node.Status and every fault.
//   - Any difference between digests of effects fails a seed.
package simulation
