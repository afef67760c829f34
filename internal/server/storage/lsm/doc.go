// Package lsm is the ordered index: a Pebble database, with the pacing and scheduling of its compactions.
//
// Pebble has no write-ahead log here: a flush ingests the changed addresses and the metadata in one atomic step.
//
// Pebble's checksums do not tell tables apart. Each table therefore has the CRC-32C of its name, with the highest bit set, in the last 4
// aligned bytes before its footer's version. It is verified when the table is opened. Zeros, as from an earlier release, are accepted. Nor
// do they cover a block's offset, so each NUMBER.sst has a NUMBER.crc: one frame, salted with that identity, with the low 16 bits of the
// CRC-32C of each 4,096 bytes. Every read of the table verifies them. Both are synced. A table whose file is missing or damaged, as from an
// earlier release or a full disk, is rewritten in the background.
//
// A scan that passes many deleted keys has them covered by a range deletion, which later scans skip in one step.
//
// # Shrinking
//
// A compaction rewrites ten tables or more, and may not fit a nearly full disk. The node then frees overwritten and deleted entries one
// bottom-level table at a time: it writes the live entries of that table's key range to a new table, which atomically replaces the range in
// all levels. Flushes wait for the write, and uncached reads for the replacement.
package lsm
