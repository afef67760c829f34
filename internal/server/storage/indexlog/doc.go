// Package indexlog persists the point index as a checkpoint and one immutable file per later ingestion.
//
// Each ingestion that changes rows also stores a new Position in the ordered index, atomically. Its file holds its
// updates of the point index and the previous Position. A load succeeds only if intact files lead from the checkpoint's
// first Position, through its last, to the stored one. Positions are random, so no file of another store or history fits.
//
// The files are redundant. They bypass the error policy of disk.FS: any error, or lack of space, deletes all of them.
//
// A Position is a sequence number and a random number, of 8 bytes each. The files are:
//
//   - SEQUENCE.updates: One frame, synced before its position is stored: the previous position, its own, its cause (8 bytes), and for each
//     key its xxHash64 and its entry (8 bytes each).
//   - CHECKPOINT: The entries of each of the index's tables (8 bytes per key), and the Bloom filter, copied while writes go on. Then one
//     frame of JSON with their layout, their checksums and the positions before and after the copy, and that frame's length (4 bytes).
package indexlog
