// Package health exchanges heartbeats and derives from them the protocol.View: cluster
// time, link delays, and the one estimate of which nodes are slow.
//
// Health is progress, not liveness. A node is slow if the slot that its execution awaits
// is much older than that of most nodes of its region and of its group. A paused node's slot ages like a busy
// one's, and an overload of all nodes makes none of them slow.
//
// # Slow nodes
//
// A node is slow while one of these exceeds three times the median of its peers plus a margin, and for 60 ms afterwards, or 500 ms after a relapse. An overload of
// all nodes makes none slow. Its backlog comes and goes, so a group's median queue delay, up to 120 ms, continues to count with a half-life
// of 1 s.
//
//   - Lag: how long ago the first slot that it has not queued should have been decided. The margin is about 30 ms.
//   - Queue delay: how long ago ordering delivered that slot, which waits for the CPU or the disk. The margin is about 30 ms.
//   - Stalls: the recent time in which its process did not run, beyond half of all time. Such a node is starved. The margin is 12 ms.
//
// The roles react as follows:
//
//   - execution: Subscribes to the reports of the slow node's two nearest healthy peers. From 7 MB/s of reports per pair of groups it uses
//     one, and only after 150 ms of lag unless the node is down. Each group is substituted by itself, because a large cluster has a slow
//     node in every region. Below that volume, the substitutes also send the results of the subscribers' region.
//   - network: Routes around its column.
//   - coordinator: Asks for results from two regions in which every node is healthy, or from at least three in which every group has two
//     healthy replicas.
//   - evaluator: Moves to the next healthy node.
//
// # Life cycle
//
// A majority serves well without the other replicas, so their return should cost nothing. Each replica announces its stage in its
// heartbeats.
//
//   - joining: Sends padding at the rate at which it receives, which takes its connections through slow start. It already fetches records.
//     That ends when it has had cluster time and a majority of the regions for 8 round trips.
//   - catching up: Applies a snapshot and records, and learns live decisions. That ends when, for 400 ms, no majority of its group has been more
//     than 100 ms ahead of it. It sends no padding while it trails by more than about 32 round trips.
//   - active: Votes, reports, coordinates and counts in estimates. That ends when it is behind a majority of its group.
//
// A replica is behind a peer if it trails by more than 800 ms plus four round trips. Until it is active, it is not ready, pulls no report,
// subscribes to nothing, feeds no evaluator and sends no late notice. After a start it also refuses calls. The others leave its clock,
// delays, lag and congestion out of their estimates, and replace it as they do a slow node. If its group has no active majority without it,
// as after a power loss, it is active at once. A node that is about to stop counts as slow for 8 round trips first, so that it is replaced
// while it still works.
package health
