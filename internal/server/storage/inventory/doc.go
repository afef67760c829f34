// Package inventory records what a start must find in a data directory, and which directory a store belongs to.
//
// INVENTORY holds the store's durable slot and format version, the vote log's last sequence number, and the name and size of each log
// segment. It is replaced after each flush, before the log deletes what that flush covers, and before a new segment is used. Until the next
// replacement, an empty file log/*.log.removal-marker permits the absence of a deleted segment.
//
// The node exits, and names the path, in these cases:
//
//   - first start: the directory has neither IDENTITY nor INVENTORY, but other contents under a name that the node would overwrite. Other
//     names are ignored.
//   - each start, before it deletes data: a log segment is missing or truncated; the log has lost more than its last chunk; Pebble's
//     manifest, a marker or a table is missing; or the store is behind the durable slot or from another data directory. Putting the file
//     back undoes the refusal.
//   - first collection after a start, before it deletes a row file: a row file with a live row is missing or truncated. A read of that row
//     fails too.
//   - each append to the vote log, before the vote counts: its segment was deleted, renamed, replaced or truncated.
//   - continuously, at 256 files per second: IDENTITY, Pebble's manifest or a marker is missing, or a log segment, table, row file or
//     record file is missing or truncated.
//
// A store without its 0-directory-* files, as from an earlier release, counts as that of another directory if its first key belongs to
// another group, or if its format is older than INVENTORY states. Otherwise it is unconfirmed, as is any store without an INVENTORY, and
// the node runs no replica. It exchanges samples of rows and of the last records with its group, until its store has a row or a record in
// common with a confirmed store, or with enough others to form a majority. Two empty stores match too. With one region, or with a majority
// of copies of one foreign store, nothing can tell them from the cluster's own, and the node accepts them.
//
// A missing INVENTORY, as in a directory of an earlier release, is written from the files that exist. An earlier release may run until the
// first flush of this one, so the list of segments binds only from then on. One that is started later refuses the store, but may first
// replace unused segments; the error then names the removal markers to create.
package inventory
