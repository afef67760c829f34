// Package rows keeps the DataSpace rows in append-only files of checksummed pages.
//
// A row is appended to a file once and read with one disk read. A file is named by a rising number and consists of pages of 4,096 bytes:
//
//   - 4 bytes: CRC-32C of the rest of the page, starting from the file's number times 0x9e3779b1 plus the page's index.
//   - 4 bytes: total size of the rows that start in this page or an earlier one.
//   - 2 bytes: offset in the payload of the first row that starts in it, or 4,086.
//   - 4,086 bytes: payload.
//
// From format version 6, the first payload of a new file begins with the store's random ID (4 bytes), which row_mark in the metadata holds.
// It is compared when the file is opened for reading.
//
// The payloads form one stream of rows. A row is the length of its body as a varint; twice the length of its key as a varint, plus 1 if the
// body is an S2 block; the key; and the body, which is the version as a varint and then the value. Bodies of 192 bytes or more are
// compressed where that pays. A flush skips the attempt for a while after an incompressible row; collections and snapshots never do, so a
// copy is never larger than its original.
//
// Each flush appends its rows in key order and fills the last page with zeros, so no durable page is written again. Rows under 256 bytes,
// such as balances, have separate files, which the page cache holds cheaply. A flush divides them further: those that replace a cached row,
// or are new in the partition of one, soon become garbage, and share no file with receipts. A file is closed at a 1,024th of the size of
// all files, between 32 MiB (less on a disk under 50 GiB) and 1 GiB, or by a restart. A store holds up to 65,536 files.
//
// # Garbage collection
//
// A collection passes all keys of the ordered index. It counts the live rows of each file, removes deleted keys from the point index, and
// copies the live rows of the emptiest files to new ones, in the order of up to four key ranges. A copy's address replaces the original's only if no flush has
// changed the key meanwhile. A file is deleted once a whole pass has left no address in it and no earlier read or snapshot needs it. A
// collection keeps no durable state, so after a crash it starts again.
package rows
