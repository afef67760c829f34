# Adding and removing groups

**Problem.** The groups were fixed at `init`. More capacity meant a freeze, a backup and a restore: about a day without writes at 40 TB. The count of groups sized 18 slices
in the roles, the transport's peers, the certificates' names and the identity, and every "minimum over all groups" would have been stopped by a group that does not run.
[Architecture](../docs/architecture.md#groups) has the resulting phases and the transfer itself. The options below were compared by reading
the code that each would change, unless a seed is named.

## How a running node learns of a group

| Option | Outcome |
| --- | --- |
| Edit every file, and restart or reload | Rejected. A node that is down misses it, and files disagree for as long as the rollout takes. |
| Recreate the roles with the new layout, as after a snapshot | Rejected. Every node would rejoin its group at about the same moment. |
| Size all slices for the maximum of 4,096 nodes | Rejected. Each view copies its slices every few milliseconds. |
| **The layout travels in the view, and each role extends its slices** | Chosen. A literal `Layout` still means that of `init`, so no test had to change for it. |

- The network role publishes the view at once, before any message that needs it. The other roles can still differ for a moment. So a batch is marked by the groups of `init`, not
  by the layout of ordering, which may be ahead of that of execution.
- A node whose cached state is older than its store used to refuse to start if a deferred attempt named an unknown group. It now takes that group for a joining one, as a new node does with its own.

## Trust in a new group

`init` trusts an empty log by the nonce of its process. `apply` collects nonces in the same way, and the conditional write of the state decides between concurrent commands. A node that learns
the state appends them to the identity that it offers in handshakes, and an empty node adopts only an identity that has its own ID. So the command may die after its one write, and no further call has to reach the new nodes.
Storing the longer identity on every node was rejected: a failed write of that file stops the server, and full disks are a reason to grow.

## Addresses

If the state always overrode the file, a cluster whose group 0 had moved could never be told so. If the file always won, a restart with an old file would undo a change. The state therefore lists
the addresses that it has replaced, and overrides only those. `apply` refuses to change the address of a node that answers, so it cannot cut off a majority.

## Removal

Other groups pull a group's reports until they have durably resolved its slots, and a coordinator with an old map can name it at any later time. An attempt that waits for a stopped group blocks its partitions for good.

| Option | Outcome |
| --- | --- |
| Keep one node of the group running | Rejected: it never ends. |
| Answer "excluded" locally for any slot | Wrong. A replica that lags would exclude what its peers have committed. |
| The same, after the slot in which the last shard left | Wrong for an attempt on a system row, such as a delayed one of a mover: the group reports it to the replicas that ask early, and the others exclude it. |
| **The group closes its gate, and itself excludes every attempt with another group from then on** | Chosen. The local answer is then the report that the group would send. |

The removal waits until a majority of every group has *durably* resolved the last slot, which takes one flush of each store.

## What the seeds found

- **A rebuilt node could delete records that a new group needed** (seed 8000000060, about 1 in 200). For 260 ms after its start it had its peers' durable slots from their heartbeats,
  but not yet their cluster state, so the minimum lacked the new group. Holding those slots while a neighbor had a later epoch only narrowed it:
  after a restart of all nodes with old caches, group 0 announces its durable slots before it has read the state (`simulation.TestOutdatedNodesKeepTheRecordsThatAnAddedGroupNeeds`). See [the state slot](#the-state-slot).
- **A closed gate at first left its exclusions to be pulled.** The evaluator learned of one before any report existed, which the check of the reports' order flagged (seed 8000000067). They are now announced like any other.
- **A replica behind a closed gate could stall for good** (seed 8000000334, 1 in about 600). It had excluded an attempt whose decision it missed, and a peer's record skipped excluded attempts, so the slot stayed undecided.
- **Wrong guesses about the simulator.** Its stores sync only on request in some profiles, so no removal ended there. And one slot "that every group has resolved" no longer exists once a group can be younger than it.

Three planted bugs fail the seeds: a closed gate that excludes nothing and a removed group that is still asked, each within the first 20, and a last slot that is ignored, first at the 160th.
CI searches only for the first two, and requires that `execution.TestRemovedGroupCountsAsExcludingOnlyAfterItsLastSlot` detects the third.

## The state slot

No node may delete a record that a group which it does not know still needs.

| Option | Outcome |
| --- | --- |
| The store remembers the highest group that its records name | Wrong. The new group also pulls attempts that this one never received, and a deleted slot cannot answer "excluded". |
| A group count in every gate | Sound, but an activation would need a commit in every group. |
| **Each view has the slot of group 0 through which its state is current, and no record above that is deleted** | Chosen. It replaced the hold. |

A replica of group 0 starts that slot from its own execution, once it has read the stored state. A node takes it from a heartbeat only if it has the sender's epoch or a later one.
By induction, a node that lacks a group has a state slot below the one that added the group. The activation waits until the new group has decided that slot, so the group includes no shared attempt up to it, whatever its clocks.

The slot was first that of the last completed write. With a deferred attempt and all disks of group 0 full, that write needed the deletion of records, which needed the slot:
`outagetest.TestDisksFilledDuringGroupOutageAreFreed` hung in 5 of 7 runs on contended cores. Passing an attempt when it resolved in memory was not enough.
Evicted steps are loaded only as fast as writes complete, so on real processes, with 109 deferred attempts of 200 KB and a restart, the group still stayed down. The slot now waits only for attempts on the state's own row.

## Not built

- Regions cannot be added, removed or renamed: the region index is part of every node ID.
