// Package history records client calls and checks them for strict
// serializability.
//
// docs/history-checker.md describes the command and the JSON Lines format. The checker assumes that the versions of one key increase with
// every write, and nothing about versions and time or about the versions of different keys.
//
// Calls with the same request and the same nonzero ID are one transaction. For a write, their results must be equal, and it takes effect
// once, between the earliest start and the earliest result. Each call of a read counts by itself. A snapshot read has no start, and passes
// no instant on to the writes that it misses: only dependencies and positions order it.
//
// # Violations
//
//   - invalid_result: A result contradicts its own request, such as a move from an absent key that succeeds.
//   - duplicate_application: Two calls of one write request have different results.
//   - version_conflict: Two transactions wrote, or overwrote, the same version; or versions are out of order.
//   - wrong_value: A value, sum or condition outcome contradicts the version that was read. This includes rejections.
//   - unexplained_state: No call can have caused a version or an absence: a lost, partial or repeated write, or a visible request that was
//     reported as not committed.
//   - cycle: Dependencies and real-time order form a cycle.
//   - wrong_position: Two transactions share a position, or one has a lower position than another on which it depends, or than its
//     min_position.
//
// # Method
//
//  1. Each request is evaluated on symbolic values, by code that shares nothing with the server's evaluation. That reduces it to
//     constraints on the values that it read and an expression for each value that it wrote.
//  2. Versions order the accesses of each key. Values are recomputed along that order and across moves.
//  3. A read of absence lies in one of the intervals in which the key was absent; real time narrows down which. A scan reads the absence of
//     every key of the history in its range that it did not return.
//  4. A version with no known writer must come from a call with an unknown outcome. Such a call can apply only while every key that it
//     changes has a gap in its versions; a call without which a gap cannot be filled did apply, on all its keys.
//  5. Each transaction gets the earliest instant that its start and its dependencies allow. A cycle, or an instant after the call's end, is
//     a violation.
//
// # Partial checks
//
// Only necessary conditions are checked for these observations, which partial_check_count counts:
//
//   - A read of absence that overlaps several absent intervals of its key. Not checked: That one choice of interval fits all other reads.
//     It is ordered after the start of the first and before the end of the last.
//   - A version or absence caused by calls with an unknown outcome. Not checked: Those calls' conditions; the values that they move; their
//     order when several could fill a gap; sums unless all candidates add. With more than 10 candidates for a gap, only that a candidate
//     exists.
//   - A scan that reports further rows. Not checked: That a further key existed at that moment.
//   - A count condition; a row of a scan with keys_only. Not checked: Its order in real time. It is compared with the keys that exist at
//     its position, except those that a call without a position may have changed.
//   - A key in the range of a DeletePrefix that a call without a position may have changed. Not checked: That it was removed.
//   - A too_many_keys rejection. Not checked: The number of keys.
//   - A condition on time without a position. Not checked: Everything.
//   - A key that a call with an unknown outcome may have appended. Not checked: Where its versions came from.
//   - A read_too_large rejection. Not checked: Everything; it is assumed to have had no effect.
//   - An integer with a plus sign or leading zeros. Not checked: Which of those spellings it has.
//   - Initial data, missing calls. Not checked: Where a version or an absence came from.
//
// Three further limits are not counted. An overflow rejection is accepted for any value within 20 bytes of the size limit. Different
// requests that share an ID are separate transactions. Keys and requests are compared by 64-bit hashes, within independently hashed buckets
// in a large history, and values by their length, integer and a 41-bit hash; a collision could hide or fake a violation.
//
// # Binary format
//
// NewStreamRecorder writes it, with digests in place of values. Integers are little-endian. Files can be concatenated.
//
//   - header: FSTHIST\n, version 2, or 1 without positions (u32), clock uncertainty in ns (i64), source name (u16 length, bytes).
//   - block: call count (u32), length (u32), one checksummed Zstandard frame of about 1 MiB of calls (encode.go).
//   - end marker: a block with count and length 0; a file without it is refused, because calls may be missing.
package history
