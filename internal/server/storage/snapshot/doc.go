// Package snapshot copies the state of a group between its replicas: the protocol, the sender with its leases, and the receiver.
//
// A snapshot is the state of a group at one slot. The replicas' files differ, so it is copied as rows:
//
//  1. The receiver asks each peer for a cut at the same slot, 2 s ahead. Each holds it as a Pebble snapshot and keeps the row files of that
//     moment. If none can cut within 10 s, as in a group without a quorum, one peer serves its applied slot instead.
//  2. The first peer to answer divides the keys into ranges of up to 64 MiB, or into 2,048 ranges above 128 GiB. A range with a large shard
//     can exceed that.
//  3. Several streams per peer take ranges from one queue, in chunks of 1 MiB, compressed without TLS. The receiver writes each
//     range to row files and ingests it into a Pebble database in incoming/, after verifying it in parts of up to 64 MiB. After a failure
//     it ingests part by part. A copy resumes after the last key of each range, also after a restart, which deletes the rows that were not
//     ingested.
//  4. One peer sends what differs between replicas: the records that it still needs, their deferred attempts, and the metadata.
//
// For each part, the receiver asks a second peer for the xxHash64 of the same rows and unexpired results at the same cut:
//
//   - Equal: the part is verified.
//   - Different: the part is put to all other peers, and taken from the largest set that agrees. After a tie the copy is refused, and
//     repeated with a new cut every 10 s.
//   - None within 10 s, no common cut, or no second peer within 2 s of the request: the part is accepted, and the snapshot is unverified. A
//     peer that restarts verifies no later part.
//
// DISPUTE names each peer that as many or more others have contradicted, until the replica needs no snapshot. Its rows count only if an
// uncontradicted peer has them too, or if the peers with them would win whatever the missing named ones answered.
//
// Renaming incoming/ to installing/ commits the copy; a crash before that leaves the old store, and a crash after it the new one.
//
// A copy ends before the disk is low on space. If the rest would fit without the records that no other group needs, the oldest of those are
// deleted. Otherwise, if it would fit without the store, and a majority of the group, without this replica, has durably resolved its
// applied slot, the store is discarded: placeholder/, which holds only DISCARDED, is installed in the same way. That needs no free space.
// The replica then executes and serves nothing, but still knows which slots are decided, and takes part in recovery with its vote log. On
// the same conditions, a store whose writes have waited for 10 s on a full disk is discarded.
//
// A replica that copies a snapshot, or is over 5 s behind, reports its progress to its group every 2 s. Each peer keeps a lease for it: the
// snapshot, and the records above the reported slot. A lease ends when the replica has caught up, when the peer restarts, or 10 minutes
// after the last progress, at most a quarter of erasure_bound_s. A peer that is nearly full deletes those records regardless, and then
// releases the snapshot.
package snapshot
