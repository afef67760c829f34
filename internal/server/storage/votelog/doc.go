// Package votelog is the vote log: chunks in preallocated, recycled segments.
//
// A segment is a preallocated file of 256 KiB to 8 MiB named by its creation time and a random number. Its first frame holds a random
// 4-byte salt, which keeps a user's value from passing for a frame. Each further frame is one chunk:
//
//   - 8 bytes: sequence number.
//   - 8 bytes: sequence number of the oldest retained chunk.
//   - 8 bytes: highest slot that the chunk concerns.
//   - rest: data, as an S2 block.
//
// The data of every chunk has a header and the current generation, besides its batches and ballots; from version 5, each of those has its
// length. The header holds the latest known incarnation and owner of each replica, and whether this disk is complete, retired or attested.
// Headers up to version 3 have no owners, and those of version 4 follow them with times, which are skipped.
//
// A replica that votes ahead of its store also logs chunks of its peers' slot records. Each chunk then names the floor, the last slot on
// record, and a start reads no chunk below that.
//
// An append is one write and one fdatasync, and changes no file system metadata. Chunks are deleted once the store is durable past their
// slots, or below the floor once a majority's stores are. A segment is overwritten after a durable chunk has declared all its chunks
// deleted; surplus segments are removed after 30 to 60 seconds without use.
//
// Recovery finds the intact chunk with the highest sequence number and requires every chunk that it retains. A damaged last chunk cannot be
// told from a torn write and is dropped; the protocol treats that like an old disk. A damaged earlier chunk is an error that names the file
// and offset.
package votelog
