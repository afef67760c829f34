package feed

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// MaxPatternCount bounds the patterns of one selection.
const MaxPatternCount = 64

// Patterns selects keys. Each element holds the literal parts of a pattern, which "*" separates. No pattern selects all keys.
type Patterns [][]string

// ParsePatterns accepts patterns in which "*" matches any text, and every other character itself.
func ParsePatterns(texts []string) (patterns Patterns, _ error) {
	if len(texts) > MaxPatternCount {
		return nil, fmt.Errorf("key pattern count is %d, the limit is %d", len(texts), MaxPatternCount)
	}
	for index, text := range texts {
		if text == "" || len(text) > txn.MaxKeyBytes {
			return nil, fmt.Errorf("key pattern %d has %d bytes, expected 1 to %d", index, len(text), txn.MaxKeyBytes)
		}
		patterns = append(patterns, strings.Split(text, "*"))
	}
	return patterns, nil
}

// MatchKey reports whether key is selected.
func (p Patterns) MatchKey(key string) bool {
	return len(p) == 0 || slices.ContainsFunc(p, func(parts []string) bool { return matchParts(parts, key) })
}

func matchParts(parts []string, key string) bool {
	rest, isMatch := strings.CutPrefix(key, parts[0])
	if len(parts) == 1 {
		return isMatch && rest == ""
	}
	for index := 1; index < len(parts)-1 && isMatch; index++ {
		_, rest, isMatch = strings.Cut(rest, parts[index])
	}
	return isMatch && strings.HasSuffix(rest, parts[len(parts)-1])
}

// MatchShard reports whether shard can hold a selected key.
func (p Patterns) MatchShard(layout topology.Layout, shard int) bool {
	return len(p) == 0 || slices.ContainsFunc(p, func(parts []string) bool {
		_, hasHashTag := topology.GetHashTag(parts[0])
		return !hasHashTag && len(parts) > 1 || layout.GetShard(parts[0]) == shard
	})
}

// Selection is a part of the feed. The zero value is the whole.
type Selection struct {
	// Patterns selects the transactions that write a matching key.
	Patterns Patterns
	// Unless SplitCount is 0, the shard of a transaction's first key, one of ShardCount, must be SplitIndex modulo SplitCount.
	SplitIndex, SplitCount, ShardCount uint64
	// IncludesIDsAhead adds each request that has stored a result and changed no key, such
	// as a failed condition, if Transaction.IsRequestIDAhead. Those have no Changes.
	IncludesIDsAhead bool
}

func (s *Selection) matchTransaction(homePartition uint64, changes []txn.Row) bool {
	return (s.SplitCount == 0 || homePartition%s.ShardCount%s.SplitCount == s.SplitIndex) &&
		slices.ContainsFunc(changes, func(change txn.Row) bool { return s.Patterns.MatchKey(change.Key) })
}

// GetSlotEnd returns the position that follows every attempt of slot, and precedes those of the next.
func GetSlotEnd(slot state.Slot) txn.Position { return txn.NewPosition(uint64(slot), math.MaxUint64) }

// GetCompleteSlot returns the highest slot all of whose attempts are at or before position.
func GetCompleteSlot(position txn.Position) state.Slot {
	if slot := position.GetSlot(); position.GetAttemptID() == math.MaxUint64 || slot == 0 {
		return state.Slot(slot)
	}
	return state.Slot(position.GetSlot() - 1)
}

// FormatToken returns the token that resumes the feed of a cluster after position.
func FormatToken(clusterID string, position txn.Position) string {
	return clusterID + "." + position.String()
}

// ParseToken is the inverse of FormatToken, and refuses the token of another cluster.
func ParseToken(clusterID, token string) (txn.Position, error) {
	tokenClusterID, text, _ := strings.Cut(token, ".")
	position, err := txn.ParsePosition(text)
	switch {
	case err != nil || position.IsZero():
		return position, fmt.Errorf("token %.100q is invalid, expected one from the feed or from an export", token)
	case tokenClusterID != clusterID:
		return position, fmt.Errorf("token belongs to cluster %.100q, expected %s", tokenClusterID, clusterID)
	}
	return position, nil
}
