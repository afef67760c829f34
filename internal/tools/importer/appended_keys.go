package importer

import (
	"strings"
	"time"

	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

const (
	// maxChanceSlots is the lead that a random suffix falls within with a probability of 1 in 10,000. A position has 2^48 slots.
	maxChanceSlots = 1 << 48 / 10_000
	// maxLeadSlots exceeds a rollover of the GPS week. An ID that begins with the Unix time in milliseconds of 2009 or later reads as further ahead.
	maxLeadSlots = uint64(20 * 365 * 24 * time.Hour / txn.SlotWidth)
)

// ParseAppendedKey returns the position that key ends with, if an append can have set it. A row does not record that, so any other key of that form counts too.
func ParseAppendedKey(key string) (txn.Position, bool) {
	if !hasAppendablePrefix(key) {
		return txn.Position{}, false
	}
	position, err := txn.ParsePosition(key[len(key)-txn.PositionTextBytes:])
	return position, err == nil
}

func hasAppendablePrefix(key string) bool {
	_, hasHashTag := topology.GetHashTag(key[:max(len(key)-txn.PositionTextBytes, 0)])
	return hasHashTag
}

// FutureKeyDetector finds the appended keys of an input that are ahead of cluster time. No last slot of the source bounds those, and 1% of all
// hashes read as such a position. A key therefore counts only if the hashes so far, with as many digits, are too few to explain its lead.
type FutureKeyDetector struct {
	hashCounts map[int]uint64 // By the number of hexadecimal digits that the keys end with.
}

// FindPosition returns the position of key, and whether it is that of an append in currentSlot or later.
func (d *FutureKeyDetector) FindPosition(key string, currentSlot uint64) (txn.Position, bool) {
	digitCount := len(key) - len(strings.TrimRight(key, "0123456789abcdef"))
	if digitCount < txn.PositionTextBytes || !hasAppendablePrefix(key) {
		return txn.Position{}, false
	}
	position, isAppended := ParseAppendedKey(key)
	if !isAppended { // Only such a key is evidence of hashes. One that reads as a position may be another kind of ID.
		if d.hashCounts == nil {
			d.hashCounts = map[int]uint64{}
		}
		d.hashCounts[digitCount]++
		return position, false
	}
	leadLimit := maxLeadSlots
	if hashCount := d.hashCounts[digitCount]; hashCount > 0 || digitCount > txn.PositionTextBytes { // No common hash has the length of a position.
		leadLimit = maxChanceSlots / (hashCount + 1)
	}
	return position, position.GetSlot() >= currentSlot && position.GetSlot()-currentSlot <= leadLimit
}
