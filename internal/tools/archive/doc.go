// Package archive keeps a continuous backup: base backups, and the change feed in files by slot range.
// A file of changes is written once, under a name that no other writer uses, and is right by itself. Archivers
// therefore need no lock, and the listing is the only index.
//
// # Files
//
//   - archive-v1-CLUSTER_ID: Its name has the format version and the cluster. Without it, the checksums of the changes select among the clusters of the bases.
//   - bases/NAME/: A backup.
//   - pin-SLOT-EXPIRY-RANDOM-CLUSTER_ID: Until EXPIRY, in Unix seconds, a restore into that cluster needs the base at SLOT and the later changes.
//     An export or a verification has "reader" as CLUSTER_ID.
//   - changes/HOUR/AFTER-THROUGH-RANDOM.changes: The transactions of the slots above AFTER up to THROUGH, in the encoding of package feed,
//     as one Zstandard frame. Then the SHA-256 of the line CLUSTER_ID AFTER THROUGH and that frame. If one is damaged, delete it, and any
//     overlapping files are used.
package archive
