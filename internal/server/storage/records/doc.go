// Package records keeps the slot records in append-only files, within their retention.
//
// A record file is named after its first slot. It is finished at 64 MiB (less with a budget under 1 GiB), at an eighth of the retention
// age, or by a restart. The body of a frame is its last slot (8 bytes) and an S2 block of about 32 KiB of records, each a varint slot, a
// varint length and the data. Here and in the vote log, data that compresses by less than a third is mostly stored as literal blocks.
//
// A record is its version, 5 or 6, and one entry for each write attempt of the slot, by ascending ID. Numbers are varints, and a byte string
// follows its length.
//
//   - flags: 01 to 20 select the fields below; 40 marks an install: an entry with writes of a move, which copy, mirror or drop rows and
//     stored results.
//   - attempt ID: 8 bytes with 01, else the distance from the previous entry's.
//   - version index (with flag 02): Else 0. The writes have the version slot × 2^20 + index.
//   - participants: The count and the groups, the home group first. The entries of one transaction have the same slot and ID.
//   - reports (with flag 04): Each is group × 4, plus 1 if another follows, and the report. With 2 added, the report is its first 2 bytes
//     and a string of those from offset 10; the rest is as in the last report of 10 bytes or more.
//   - writes: The count. Each has the key's remaining length × 2, plus 1 if the length of a prefix of the previous key follows; the rest of
//     the key; the value's length + 1, or 0 for a deletion; and the value. In an install, its own version (0 for a user's write, which has
//     the entry's) and its key space follow. From version 6 on, each ends with 2 bytes of a hash of the state that it has replaced, or 0.
//   - stored result (with flag 08): In the home group, also after a failed condition. The request ID (16 bytes) follows.
//   - home partition (with flag 10): 8 bytes. Else it is that of the first write.
//   - program (with flag 20): Of a deferred attempt that is unresolved.
//
// Records of versions 1 to 3 are still read, and have no participants. A later version of a record, a log chunk, a program or a stored
// result is an error.
//
// An extent is a file's first slot, its last slot, the last slot of the previous file, and its valid length. record_extents in the metadata
// holds the extent of the last file; in version 1 it held all of them. Each finished file has an index file named
// FIRST-LAST-PREVIOUS-LENGTH.idx, so a start lists the directory and reads no record file. Its one frame holds the last slot and the end
// offset of each block, 8 bytes each; if that is empty or damaged, the first read scans the record file. Other bytes and files are ignored.
// Before it deletes files, the node creates the empty file SLOT.deleted. A gap above both that slot and compacted_slot is an error.
// Below format version 6, the oldest files may also be absent up to records_needed_after, together with their index files.
//
// Other groups pull old reports from the records, so a record is kept at least until a majority of every group has durably resolved its slot.
//
// A finished file leaves the page cache. The oldest files are deleted when they exceed the retention, unless they hold a slot above
// records_needed_after or a peer's lease pins them. A read that starts below the highest deleted slot is answered compacted.
// The outage of a group extends the retention, which outage_hold in the metadata describes.
//
// A write that waits for space keeps records_needed_after from advancing. The node then also deletes later records, up to the slot that a
// majority of every other group has durably resolved.
package records
