// Package workload defines the data of a scenario, draws its trades and reads,
// and expresses them as requests. It performs no I/O.
//
// The keys are:
//
//   - {a17}/b: The balance of account 17: a decimal integer, a space and padding.
//   - {a17}/i/42: Item 42, while account 17 owns it.
//   - {r...}/0: A receipt of 128 bytes, in a partition that only its trade uses.
//
// Padding, items and receipts are pseudo-random printable text. A trade requires that the buyer's balance covers the price and that the
// seller has the item; it then moves the money and the item and inserts up to three receipts. If a condition is false, the trade is
// rejected. Buyer and seller are on different shards, and each receipt adds a shard until there are four. The generator offers the seller's
// longest-held item among those without a trade in flight, and draws another seller if there is none. After a trade with an unknown outcome
// it does not offer that item again.
package workload
