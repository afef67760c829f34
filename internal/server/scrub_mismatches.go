package server

import (
	"bytes"
	"math"
	"slices"

	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/state"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// maxMismatchCount bounds the mismatches without a majority. Those with one are bounded by the replicas.
const maxMismatchCount = 16

// scrubAnswer is one replica's part of a scrub round.
type scrubAnswer struct {
	name       string
	FirstSlot  state.Slot             `json:"first_slot"` // See scrubFile.
	Spans      []storage.SpanChecksum `json:"spans"`
	Mismatches []shardMismatch        `json:"mismatches"` // Known before the round.
}

// shardMismatch is the first span of a shard that was found to differ.
type shardMismatch struct {
	Start storage.SpanStart `json:"start"`
	// HasMajority is set if a majority of the group agrees on the span. Replicas are then
	// those that it contradicts, and otherwise all that were compared.
	HasMajority bool       `json:"has_majority"`
	Replicas    []string   `json:"replicas"`
	Slot        state.Slot `json:"slot"` // Of the round that found it.
}

func (m shardMismatch) isSameFault(other shardMismatch) bool {
	return m.Start.Shard == other.Start.Shard && m.Slot == other.Slot && slices.Equal(m.Replicas, other.Replicas)
}

// contradictsStore reports whether m blames the store that replica name has had since firstSlot, and not an earlier one.
func (m shardMismatch) contradictsStore(name string, firstSlot state.Slot) bool {
	return m.HasMajority && slices.Contains(m.Replicas, name) && firstSlot != 0 && firstSlot <= m.Slot
}

func (m *shardMismatch) convertToMessage() *adminv1.ShardMismatch {
	if m == nil {
		return nil
	}
	return &adminv1.ShardMismatch{Shard: uint32(m.Start.Shard), Replicas: m.Replicas, Slot: uint64(m.Slot), HasMajority: m.HasMajority}
}

// scrubRound holds the answers of the replicas that hashed their state at slot.
type scrubRound struct {
	slot          state.Slot
	majorityCount int // Of the group, however many replicas answered.
	answers       []scrubAnswer
}

// compareSpan returns the replicas that hashed the span at start, and their mismatch or nil.
// Only the stores from before disputedSlot count toward a majority.
func (r scrubRound) compareSpan(start storage.SpanStart, disputedSlot state.Slot) (compared []string, mismatch *shardMismatch) {
	var checksums []uint64
	counts := map[uint64]int{}
	for _, answer := range r.answers {
		index := slices.IndexFunc(answer.Spans, func(span storage.SpanChecksum) bool {
			return span.Shard == start.Shard && bytes.Equal(span.Key, start.Key)
		})
		if index < 0 {
			continue
		}
		compared, checksums = append(compared, answer.name), append(checksums, answer.Spans[index].Checksum)
		if answer.FirstSlot <= disputedSlot {
			counts[answer.Spans[index].Checksum]++
		}
	}
	if len(compared) == 0 || slices.Min(checksums) == slices.Max(checksums) {
		return compared, nil
	}
	mismatch = &shardMismatch{Start: start, Slot: r.slot}
	for index, name := range compared {
		if counts[checksums[index]] >= r.majorityCount {
			mismatch.HasMajority = true
		} else {
			mismatch.Replicas = append(mismatch.Replicas, name)
		}
	}
	return compared, mismatch
}

// listMismatches returns the mismatches that any replica knew and that the round has not settled, and those that it found.
func (r scrubRound) listMismatches() (mismatches []shardMismatch) {
	// A store that was created during a mismatch without a majority is a copy of one side, and so no evidence for it.
	disputedSlot := state.Slot(math.MaxUint64)
	for _, answer := range r.answers {
		for _, known := range answer.Mismatches {
			if !slices.ContainsFunc(mismatches, known.isSameFault) {
				mismatches = append(mismatches, known)
			}
			if !known.HasMajority {
				disputedSlot = min(disputedSlot, known.Slot)
			}
		}
	}
	mismatches = slices.DeleteFunc(mismatches, func(known shardMismatch) bool {
		compared, found := r.compareSpan(known.Start, disputedSlot)
		if found != nil {
			return found.HasMajority && !known.HasMajority && containsAll(compared, known.Replicas)
		}
		return len(compared) > 1 && containsAll(compared, known.Replicas)
	})
	for _, answer := range r.answers {
		for _, span := range answer.Spans {
			if _, found := r.compareSpan(span.SpanStart, disputedSlot); found != nil && r.isNewMismatch(*found, mismatches) {
				mismatches = append(mismatches, *found)
			}
		}
	}
	slices.SortStableFunc(mismatches, func(a, b shardMismatch) int { return a.Start.Shard - b.Start.Shard })
	return mismatches
}

// isNewMismatch reports whether found blames another store than known does or, without a majority, concerns another shard.
func (r scrubRound) isNewMismatch(found shardMismatch, known []shardMismatch) bool {
	if !found.HasMajority {
		return len(known) < maxMismatchCount &&
			!slices.ContainsFunc(known, func(m shardMismatch) bool { return !m.HasMajority && m.Start.Shard == found.Start.Shard })
	}
	return slices.ContainsFunc(r.answers, func(answer scrubAnswer) bool {
		contradictsAnswer := func(m shardMismatch) bool { return m.contradictsStore(answer.name, answer.FirstSlot) }
		return contradictsAnswer(found) && !slices.ContainsFunc(known, contradictsAnswer)
	})
}

func containsAll(names, expected []string) bool {
	return !slices.ContainsFunc(expected, func(name string) bool { return !slices.Contains(names, name) })
}
