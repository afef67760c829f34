// Package disk is the file system of a data directory: its file names, and one policy for errors and a full disk.
//
// # Small files
//
//   - LOCK: Locked while a server uses the directory.
//   - IDENTITY: One frame with the cluster and node that the directory belongs to.
//   - NONCE: One frame with the 8 bytes by which init knows the directory. It exists from the first phase of init until the vote log has a
//     chunk.
//   - VERSION: One frame of JSON with the active version, and any that the node has promised to upgrade finalize. Absent, it is 5. A
//     release that lacks either refuses the directory.
//   - CLUSTER_STATE: One frame with the cluster ID and the latest cluster state that the node knows, as a forestamp.cluster.v1.CachedState.
//     If it is lost, the peers supply the state.
//   - INVENTORY: One frame of JSON with what a start must find.
//   - SCRUB: One frame of JSON, with its own version: the progress of the comparison of replicas, the differences that it found, the first
//     slot whose writes may repeat a peer's error, the last slot at which a majority contradicted each replica, and whether this replica is
//     quarantined.
//   - UNCONFIRMED: An empty file, while a store of an earlier release awaits its peers.
//   - DISPUTE: One frame of JSON with the peers whose rows differed during a snapshot.
//   - RESERVE: 1 to 32 MiB of preallocated blocks. On a full disk only directory operations, Pebble's metadata, a new store's first table,
//     IDENTITY, INVENTORY, CLUSTER_STATE, SCRUB, DISPUTE and DISCARDED may use them.
//   - store/ERASURE: One frame with the position of the erasure pass, as JSON. If it is lost, a pass begins at once.
//   - store/0-directory-*: An empty file whose name ends with the random ID in INVENTORY. rows/, state/ and records/ each have one too.
//   - store/scratch/: Tables being flushed. Emptied at every start.
//   - store/DISCARDED: Only in a discarded store: one frame with its applied slot (8 bytes).
//
// # Errors
//
//   - disk full: The node logs the path, blocks its writes and retries at least every 100 ms. It deletes records meanwhile. A compaction
//     that would take the last space is canceled and retried.
//   - failed fsync, other I/O error: The node exits with the path and the cause. A failed fsync is never retried.
//   - checksum mismatch, missing file: The node exits, or refuses to start, with the path. Empty the directory to rebuild it from its
//     peers.
//   - later format version, other shard count: The node refuses to start.
package disk
