// Package resharding adds and removes groups. Its Service stores an operator's target in the cluster state, and one
// node of group 0 at a time carries out the steps that follow from that state.
//
// Group IDs are only appended. The cluster state holds each group's phase and its nodes' addresses, and every role follows the layout of
// the latest state that its node knows. A replica votes on a batch that names an unknown group, but executes it only once it knows that
// group.
//
//   - joining: Is dialed and hears heartbeats, but counts in no estimate. The state has the nonces of its empty processes, which are
//     thereby trusted as after init. That ends when all its nodes are healthy, it has decided the slot in which it was added, and
//     its gate is a copy of that of group 0.
//   - active: May own shards. Its nodes are standbys, columns and evaluators. That ends when a target omits it.
//   - draining: Still counts as active, while its shards move away. That ends when it owns none.
//   - closing: Closes its gate in its last slot, after which it excludes every attempt that involves another group. That ends when a majority of
//     every group has durably resolved that slot.
//   - removed: Is needed by no other. A replica supplies "excluded" for its later slots by itself, and takes earlier ones from its peers'
//     records.
//
// Each step is a conditional update of the cluster state, so the lease of the node that performs them only avoids duplicate work. Another node
// takes it from a silent holder at once if a move must be aborted.
package resharding
