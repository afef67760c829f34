// Package execution is the role that runs the attempts of one replica in slot order per
// partition, exchanges reports with the other groups, and emits the store's writes.
//
// A group's part of a request holds its own keys and values, and of the others only what the outcome depends on. docs/architecture.md
// explains reports and why they give strict serializability.
//
//   - Any copy will do. A report depends only on decided slots, so all five replicas make the same one. One that is lost is pulled. The
//     home group's replica in the nearest healthy other region also sends the result, to the coordinator and its standbys. While none of
//     those standbys is healthy, the coordinator's replica in that region gets a copy too.
//   - Several cores. A step with 512 attempts or more runs as fork-join phases on three quarters of the cores, at most 8: by slot, by ready
//     attempt, or in lanes that each own a sixteenth of the partitions. Its outputs do not depend on their timing. A chain stays on one
//     core. Once forks have lost 5 ms, as on a host without idle cores, steps are short and serial for 200 ms.
//   - An unavailable group. Once the oldest unresolved slot has not advanced for 400 ms, an attempt that has lacked a report for 3 s, or
//     for less if memory is short, is deferred: the store keeps it, its slot is applied without it, and it holds only its own partitions.
//     Requests for those are refused, so that the blockage does not spread; a region without an active replica of the group gets their list
//     from another region. After its own start or reconnection or a group's return in an outage, a coordinator refuses requests for several
//     partitions until it has the lists of their groups, for at most 3 s. Once deferred attempts fill the backlog, the values of their puts
//     and conditions stay only in the store until all reports have arrived. If that frees too little, memory keeps only their reports and
//     queue positions, until they can advance. While the oldest slot advances, the next ones are loaded early, so that the evaluator can
//     shorten their chains.
//
// # Digests of effects
//
// Execution sums a hash of each write (own report, writes, stored result) per 64 slots, and sends the sums to its group and region. Each
// replica judges the first window in which its group differs. A witness counts if it executed that window itself, and either used the same
// reports as the accused or is in a region whose nodes used exactly the reports that they sent, which two further sums show. The two must
// also have had equal effects before, which a running sum in the store shows across restarts. A record has a hash of each
// state that it replaces, which the second replica to apply it compares with its own. A second
// region repeats each read, and compares its hash. If the results differ, the read is repeated as a write that changes no key.
package execution
