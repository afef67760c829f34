// Package cluster defines what a cluster stores about itself in system rows: its State, in group 0,
// and the Gate of each group. A Store reads and changes them with ordinary requests.
//
// A system row is addressed to a group instead of hashed. Its key begins with a byte that UTF-8 lacks, so no user can name it. Ordinary
// attempts read and write it, also on a disk that is low on space; snapshots and comparisons cover it, and backups omit it. It is changed
// by a write on the condition of the version that was read.
//
//   - cluster state, in group 0: An epoch that counts its changes, the active version, the groups, the shard map and leases. An absent row
//     stands for the layout of init.
//   - gate, in each group: Whether the group is frozen, and the earliest phase of a restore whose calls it accepts.
//   - ownership, in each group: The shards that the group owns, and its part in a move. An absent row stands for the layout of init.
//   - import fence, in each group: The version that the batches of an import test. Only this row is open to bulk calls.
//
// A gate applies from the slot after its write: a replica queues no slot while an attempt on the gate is unresolved. It marks each program
// that the gate refuses. The report of such a program is the refusal, unless the request has a stored result, so the attempt has no effect
// in any group.
package cluster
