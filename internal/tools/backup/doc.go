// Package backup copies all rows of a cluster as of one slot to a directory, and reads them back.
//
// # Files
//
//   - group-NNNN-NNNNNN.rows: A part of a group: an S2 stream of length-delimited forestamp.admin.v1.ExportResponse messages.
//   - group-NNNN.json: Format version (3), cluster ID, slot, cluster time, layout and applied request IDs. For each part: its source node,
//     row count, size and SHA-256. Under shards, for each shard: its part, row count, digest and verified_by. is_empty marks a group
//     without shards. checksum is the SHA-256 of this file as compact JSON, with "0" as that member.
//     With over 65,536 shards the version is 4, and empty_shards lists the empty ones in runs.
//     A command rewrites it as the copy advances.
//   - manifest.json: The same for all groups, written last by a command that copies and verifies all of them. It prevails over all others.
//   - group-NNNN.final.json: A copy of group-NNNN.json that prevails over it, written last by a command that copies only some groups.
//   - group-NNNN.CLUSTER_ID-SLOT.claim: Written before either of those, so that only one backup is finished in a directory.
//
// ShardEnd in admin.proto defines the digest. Backups of formats 1 and 2 list no shards, and still restore.
//
// A verification checks the manifest's checksum, each part's SHA-256 and row count, and that each shard is present once, with its digest. A
// manifest.json of an earlier release has no checksum, and is compared with the group-NNNN.json files instead.
package backup
