// Package schema encodes the keys, values and metadata of a store's ordered index.
//
// The keys, in hexadecimal, and their values are:
//
//   - 01: metadata, as JSON: version, shard_count, applied_slot, results_expire_before, records_needed_after, compacted_slot, effect_sum,
//     record_extents, next_row_file_number, row_mark, has_skipped_slots, outage_hold.
//   - 01 01: the position of the point index, while that is persisted.
//   - 04, slot (8 bytes), attempt: version as a varint, then an attempt that was unresolved when its slot was applied; deleted with the
//     slot's record.
//   - 05, shard (3 bytes), a user's key or that of a system row: ff, then system/GROUP/NAME: 00, then as varints the row's file number, its
//     offset in the file's stream, and its length.
//   - 06, period (5 bytes), shard (3 bytes), request ID, hash of the home partition (8 bytes): version as a varint, then the stored result.
//
// Integers in keys are big-endian. A period is the request ID's timestamp in units of 16,384 ms. A shard is thus one range of users' keys
// and one range in each period, and a period expires with one range deletion.
//
// A stored result begins with the digests of its request: an xxHash64 (8 bytes), then ff and a SHA-256. Results from before version 4 have
// only the first, by which retries are matched until their IDs expire. Version 3 needs no conversion. From version 5, fe and the position
// follow: its slot as a varint distance from that of the request ID, and its attempt ID (8 bytes). A flag of the logged program selects
// that, so a replay stores what the earlier release did.
//
// A flush precedes a result of 128 KiB or more with a tombstone for its key less the last byte, so that a merge of tables loads one such
// result at a time.
package schema
