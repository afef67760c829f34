package placement

import (
	"slices"

	"github.com/forestamp/forestamp/internal/codec"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

// KeyRequest asks any replica of Group for the next keys of some shards. It lists no system row, and no result that IsMirroredResult.
type KeyRequest struct {
	Group int
	// The replica answers from a state that has the effects of all attempts up to ResolvedSlot, and perhaps of later ones.
	ResolvedSlot state.Slot
	Space        state.Space
	Shards       []int // Ascending.
	// Start is empty, or the Next of the previous page, from any replica.
	Start    string
	MaxCount int
}

// IsMirroredResult reports whether the result stored under key is from after ResolvedSlot. A hot shard would otherwise gain them
// faster than they are copied.
func (r *KeyRequest) IsMirroredResult(key string, stored []byte) bool {
	id, _ := txn.ParseResultKey(key)
	position, _, err := txn.DecodeOutcome(id, txn.GetResult(stored))
	return err == nil && state.Slot(position.GetSlot()) > r.ResolvedSlot
}

// IsMirroredRow reports whether the row with version was written after ResolvedSlot, and so needs no copy. A listing omits
// enough of those to end although a partition gains ascending keys.
func (r *KeyRequest) IsMirroredRow(version uint64) bool {
	return state.Slot(version>>txn.VersionIndexBits) > r.ResolvedSlot
}

// KeyPage answers a KeyRequest.
type KeyPage struct {
	Keys []ListedKey
	Next string // Empty in the last page. It ascends from page to page.
}

// ListedKey is a key with the size of its value on disk, which may be compressed.
type ListedKey struct {
	Key         string
	StoredBytes int
}

// MergePages returns the union of two replicas' answers to one request, so that a key which one has lost is still copied.
func MergePages(first, second *KeyPage) *KeyPage {
	merged, isListed := &KeyPage{Keys: slices.Clip(first.Keys), Next: first.Next}, make(map[string]bool, len(first.Keys))
	for _, key := range first.Keys {
		isListed[key.Key] = true
	}
	for _, key := range second.Keys {
		if !isListed[key.Key] {
			merged.Keys = append(merged.Keys, key)
		}
	}
	if second.Next != "" && (first.Next == "" || second.Next < first.Next) {
		merged.Next = second.Next
	}
	return merged
}

// Code encodes or decodes r.
func (r *KeyRequest) Code(c *codec.Coder) {
	codec.Uvarint(c, &r.Group)
	codec.Uvarint(c, &r.ResolvedSlot)
	codec.Uvarint(c, &r.Space)
	c.Require(r.Space <= state.ResultSpace, "key space is out of range")
	codec.Length(c, &r.Shards)
	for i := range r.Shards {
		codec.Uvarint(c, &r.Shards[i])
	}
	codec.String(c, &r.Start)
	codec.Uvarint(c, &r.MaxCount)
}

// Code encodes or decodes p.
func (p *KeyPage) Code(c *codec.Coder) {
	codec.Length(c, &p.Keys)
	for i := range p.Keys {
		codec.String(c, &p.Keys[i].Key)
		codec.Uvarint(c, &p.Keys[i].StoredBytes)
	}
	codec.String(c, &p.Next)
}
