// Package scrub compares the replicas of a group in the background, and quarantines one that a majority contradicts.
//
// A replica that may repeat another's error does not count toward a majority:
//
//   - One that took a slot from a peer's records does not count for the digest of that slot.
//   - One that used other reports than the accused replica does not count for that digest, unless all nodes of its region have run for the
//     last second and produced exactly the reports that they used.
//   - One whose earlier effects differ from those of the accused replica does not count for any digest. That is a difference without a majority.
//   - One that knows of digests that differed without a majority does not count for later digests, rows written since then, and checksum.
//   - One that has installed an unverified snapshot, lacks its SCRUB file, or had an unverified copy before an upgrade does not count for
//     anything.
//
// The last two cases, and a difference of digests without a majority, end after a complete pass in which all replicas agree.
//
// A replica that starts during a difference in a shard first compares its own copy of the differing row; it cannot decide one in execution.
// It then catches up from the peers that no majority contradicts.
//
// Any replica of a difference without a majority may hold the only correct copy, so none discards its store or copies a snapshot while that
// lasts. It may do so once a majority has contradicted its row, if the difference ended while it was down, or if a running replica
// had the same data and has no unverified copy.
package scrub
