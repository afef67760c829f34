// Package network is the role that frames, routes and relays messages.
//
// The nodes form a grid of regions by groups. A node exchanges frames only with the
// replicas of its group and the nodes of its region; any other message crosses regions
// within some group, its column, and is relayed locally before and after. It goes
// directly only while the grid does not reach a healthy majority of the receiver's group, or the sender's.
// Longer paths are the last resort; see relay.go.
//
// # Blocked links
//
// Heartbeats tell a node whether both links of each two-hop route work. If for 200 ms they reach no healthy majority of some group, it
// probes direct links to the missing replicas. The replicas that it reaches pass its batches on to the rest.
//
// After 800 ms without a route to some node, a node asks its peers for their paths to it, and they ask theirs. Ballots, announcements, states,
// pulls, results and repeated batches take such a relay path, of up to 16 hops, whenever their usual route is not known to work.
// Where a majority needs relay paths, every batch takes them, with more headroom.
//
// A node is not ready if it has no paths to a majority of a working group, or relay paths only. If it hears of no progress of that group,
// it asks its peers, which ask theirs. If none of them does either, the group counts as failed: they stay ready, and refuse only the
// requests for that group.
//
// A batch takes two routes that share no relay. The second begins with one local frame, which leaves first, so a coordinator that pauses
// cannot leave some replicas with the batch and others without. While fewer than two columns to a replica are healthy, the batch also goes
// there directly. A local relay that does not acknowledge a batch within about 4 ms is replaced by another.
//
// A busy node whose machine has recently stalled begins both routes with a local relay, if there are four groups or more. The relays drop a batch
// that such a stall has delayed too much, so it reaches all replicas in time or none. In a smaller cluster one neighbor broadcasts it; see handover.go.
//
// # Frames
//
// A frame costs far more than a message in it, so all messages to one neighbor share frames. They leave at these times:
//
//   - a vote; a batch with less than 12 ms to spare in another region: at once.
//   - reports, results and other batches within the region: 0.25 ms per other group after the previous frame, at most 8 ms.
//   - results and repairs to another region: 2 ms after the previous frame; the messages of reads, 4 ms.
//   - a batch with more time to spare; decisions; heartbeats under load: with the next frame, or after 5 ms (8 ms in a large region).
//
// A node drops a message that needs a group or node that it does not know, counts it as messages_outside_layout, and uses the rest of the
// frame. It still uses such a peer's heartbeats and votes for its batches, but executes no slot that names an unknown group.
package network
