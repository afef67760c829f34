package importer

import (
	"strings"

	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// maxChanceSlots is the lead that a random suffix falls within with a probability of 1 in 10,000. A position has 2^48 slots.
const maxChanceSlots = 1 << 48 / 10_000

// ParseAppendedKey returns the position that key ends with, if an append can have set it. A row does not record that, so any other key of that form counts too.
func ParseAppendedKey(key string) (txn.Position, bool) {
	prefixBytes := max(len(key)-txn.PositionTextBytes, 0)
	if _, hasHashTag := topology.GetHashTag(key[:prefixBytes]); !hasHashTag {
		return txn.Position{}, false
	}
	position, err := txn.ParsePosition(key[prefixBytes:])
	return position, err == nil
}

// FutureKeyDetector finds the appended keys of an input that are ahead of cluster time. No last slot of the source bounds those, and 1% of all
// hashes read as such a position. A key therefore counts only if the hashes so far, with as many digits, are too few to explain its lead.
type FutureKeyDetector struct {
	hashCounts map[int]uint64 // By the number of hexadecimal digits that the keys end with.
}

// FindPosition returns the position of key, and whether it is that of an append in currentSlot or later.
func (d *FutureKeyDetector) FindPosition(key string, currentSlot uint64) (txn.Position, bool) {
	digitCount := len(key) - len(strings.TrimRight(key, "0123456789abcdef"))
	if digitCount < txn.PositionTextBytes {
		return txn.Position{}, false
	}
	position, isAppended := ParseAppendedKey(key)
	if isAppended && position.GetSlot() < currentSlot {
		return position, false
	}
	hashCount := d.hashCounts[digitCount]
	mayBeHash := hashCount > 0 || digitCount > txn.PositionTextBytes // No common hash has the length of a position.
	if isAppended && (!mayBeHash || position.GetSlot()-currentSlot <= maxChanceSlots/(hashCount+1)) {
		return position, true
	}
	if d.hashCounts == nil {
		d.hashCounts = map[int]uint64{}
	}
	d.hashCounts[digitCount]++
	return position, false
}
