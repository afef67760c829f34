// Package placement moves shards between replica groups while they serve requests.
//
// A Mover takes a set of shards through these phases. Each is a revision of the shard map in the cluster state, which
// the groups then adopt in their ownership rows:
//
//  1. Mirrored. From a future slot, every attempt on a shard also writes in its destination. The Mover lists the rows and stored
//     results that are older, and copies them with txn.Transfer requests, which are ordered with those attempts.
//  2. Copied. The source serves no further read outside the log.
//  3. Ended. From another future slot the destination is the only owner, or after an abort the source. The other group drops its rows.
//
// A Mover has no durable state, and each change of the map is conditional on the revision that it has worked on. Any number may
// thus run at once, and a new one continues where another has died. journal/shard-moves.md has the alternatives.
//
// # Mechanisms
//
//   - Mirror. The destination is an ordinary participant. It computes the same outcome, and writes the same rows and stored result with the
//     source's versions. Its report does not wait for the mirrored partitions; see linkRole in package execution.
//   - Copy. Two replicas of the source list the shard's keys, once they have resolved all attempts without a mirror. A transfer is an
//     attempt of both groups that sets up to 256 of those keys in the destination to their state in the source. It is ordered with the
//     users' attempts, so it needs no snapshot. Its values travel as a report, within each region. From version 6 the destination is its
//     home group, and the source waits for no report; see txn.Transfer.IsOneWay.
//   - Ownership. A group refuses an attempt that gives it another role in a shard than its row does for that slot. The coordinator's map is
//     only a hint: after a refusal it stamps the call again, and counts wrong_owners. The source commits nothing without its mirror, so the
//     shard changes owner when the destination stops being one.
//   - Pace. In each phase, the transfers from or to a group start at 10 MiB/s, counting 1 KiB more for each key. They reach at most 64,000 keys per second,
//     or 16,000 while a replica of either group is not healthy. They slow down while they, or the slots of either group, wait for over
//     25 ms, or while two replicas of one are slow.
//
// # Failures
//
//   - The mover's node dies: The shards stay available: a coordinator that is refused writes the ownership rows itself. The next mover
//     repeats the current phase.
//   - A destination loses its majority, or its disks fill: The moving shards are unavailable until the move is aborted: at once for full
//     disks, and otherwise when coordinators count the group as blocked. Users' attempts that were in flight hold their partitions until it returns.
//   - Group 0 loses its majority: No abort can be written, so coordinators release the sources of a move that is still copying; see
//     cluster.NewReleaseRequest. Once the sources know that the copy has ended, the destinations may own the shards, and stay needed.
//   - A move makes no progress for 8 s: It is aborted.
//   - Moves are aborted or announced late repeatedly: Both delays double, up to eight times their length. The abort of unavailable shards has no lead.
//   - A backup's cut falls between two groups' changes of their rows: The command takes another cut.
package placement
