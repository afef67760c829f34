// Package index is the point index, which maps the fingerprints of keys to the pages of their rows.
//
// A key that is not cached takes these disk reads:
//
//   - One that exists and has an entry: One, which also verifies the key.
//   - One that is absent: None, except for the false positives of the Bloom filter below.
//   - One that exists without an entry, shares its fingerprint (at most 0.1% of the keys), or was deleted since the last collection: Those
//     of the ordered index, and one for the row.
//
// The index has an upper bound. From a third of that on, it admits only rows that have 256 bytes or more, were overwritten, or share their
// partition; receipts are none of these. At the bound it evicts, such rows last. Keys without an entry are in a Bloom filter and are read
// through the ordered index.
//
// Scrubbing reads the ordered index, and so cannot find an error of this one. Each slot and each block of a filter therefore has a parity
// bit in memory. A mismatch is fatal in a slot, and makes a filter answer that the key may exist.
package index
