// Package storage implements the requests of package state on a data directory.
// docs/storage-format.md describes the files.
//
// # Erasure
//
// Each kind of file has a share of erasure_bound_s. A stored result can repeat a value for the request window, which is at most a quarter
// of the bound. After that:
//
//   - vote log: A segment is overwritten with zeros after each quarter of the bound, because reuse need not overwrite all of it.
//   - record files: Records are kept for at most a quarter of the bound. A file is reused only if all its bytes are younger than another
//     quarter.
//   - row files: A pass starts every third of the bound, or sooner if that is under 5 minutes. It collects every file that holds any garbage,
//     a few percent of the store at a time, and resumes after a restart.
//   - point index: If it may be persisted, that pass begins by removing the hashes of deleted keys from it and its Bloom filter, and
//     replaces the checkpoint.
//   - Pebble tables: The same pass then compacts each key range into the bottom level, in steps of up to 1 GiB. It skips ranges that hold
//     only live values, and resumes after a restart. Compactions that it waits for run at 96 MiB/s or more; once the pass has taken a sixth
//     of the bound, flushes wait for them too. Users' keys whose compaction does not fit are shrunk instead.
//   - snapshots: A pass waits for older Pebble snapshots. incoming/ is removed once the store has overtaken it.
//
// These ages are distances between applied slots. Once a quarantined replica trails by a sixteenth of the bound, its store skips the slots
// that a majority of every group has durably resolved. It keeps its rows, sets has_skipped_slots, and counts as discarded. At the same
// distance, a store whose snapshot does not fit, or whose writes wait for space, is discarded at the highest slot that a majority without
// it has durably resolved. That repeats, and truncates the vote log.
package storage
