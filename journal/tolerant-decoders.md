# Decoding without the layout

## Problem

While a group is added, nodes differ in the groups that they know. One higher group ID rejected a whole frame, with its votes, and a vote log with one did not open.
Replicas of a group ignored each other's heartbeats, and so lost cluster time.

## Options

| Option | Result |
| --- | --- |
| Each role checks each group ID | Rejected: the role that forgets one panics, and every new message needs the same care. |
| The decoder records the smallest layout that a message needs, and the network role drops what exceeds its own | Chosen. A new field gets that by `codeGroup` or `codeNode`, and every role already recovers from a lost message. |
| Vote NO on a batch that names an unknown group | Rejected: the replica still needs the batch if the others decide it in, and it would cost the fast quorum. It votes, and execution holds the slot. |

Lists that describe all groups are cut or padded instead of dropped: heartbeats, path requests, frontier requests and reports. A peer's records carry its group count,
because the program of a deferred attempt is parsed only after catch-up has taken it. A store with such an attempt is an error at the start.

## Checks

`FuzzNodesWithDifferentGroupCounts` runs twelve nodes that know two to four groups, with blocked links and restarts that change what a node knows. Its 12 fixed seeds fail without
any one of nine guards in the network, health, execution and evaluator roles, and about 150 further inputs passed. [The roles' layout](group-life-cycle.md) has since come to follow the cluster state.
