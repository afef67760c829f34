package server

import (
	"bytes"
	"slices"

	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/state"
)

// maxMismatchCount bounds the status and the log when a whole replica differs.
const maxMismatchCount = 16

// replicaChecksums is one replica's answer in a scrub round.
type replicaChecksums struct {
	name  string
	spans []storage.SpanChecksum
}

// shardMismatch is the first span of a shard that was found to differ.
type shardMismatch struct {
	Start storage.SpanStart `json:"start"`
	// Replicas differ from the majority of those compared, or are all of those if there is no majority.
	Replicas []string   `json:"replicas"`
	Slot     state.Slot `json:"slot"`
}

func (m shardMismatch) isSameShard(other shardMismatch) bool {
	return m.Start.Shard == other.Start.Shard
}

func (m shardMismatch) isSameFault(other shardMismatch) bool {
	return m.isSameShard(other) && slices.Equal(m.Replicas, other.Replicas)
}

// compareSpan returns the replicas that hashed the span at start, and those of them that differ.
func compareSpan(checksums []replicaChecksums, start storage.SpanStart) (compared, differing []string) {
	var values []uint64
	counts := map[uint64]int{}
	for _, replica := range checksums {
		index := slices.IndexFunc(replica.spans, func(span storage.SpanChecksum) bool {
			return span.Shard == start.Shard && bytes.Equal(span.Key, start.Key)
		})
		if index >= 0 {
			compared, values = append(compared, replica.name), append(values, replica.spans[index].Checksum)
			counts[replica.spans[index].Checksum]++
		}
	}
	for index, name := range compared {
		if 2*counts[values[index]] <= len(compared) {
			differing = append(differing, name)
		}
	}
	return compared, differing
}

// updateMismatches returns known without the mismatches that the round at slot
// has checked again on all replicas concerned, and with those that it found.
func updateMismatches(known []shardMismatch, checksums []replicaChecksums, slot state.Slot) []shardMismatch {
	mismatches := slices.DeleteFunc(slices.Clone(known), func(mismatch shardMismatch) bool {
		compared, _ := compareSpan(checksums, mismatch.Start)
		return len(compared) > 1 && !slices.ContainsFunc(mismatch.Replicas, func(name string) bool { return !slices.Contains(compared, name) })
	})
	for _, replica := range checksums {
		for _, span := range replica.spans {
			found := shardMismatch{Start: span.SpanStart, Slot: slot}
			_, found.Replicas = compareSpan(checksums, span.SpanStart)
			if len(found.Replicas) > 0 && len(mismatches) < maxMismatchCount && !slices.ContainsFunc(mismatches, found.isSameShard) {
				mismatches = append(mismatches, found)
			}
		}
	}
	slices.SortFunc(mismatches, func(a, b shardMismatch) int { return a.Start.Shard - b.Start.Shard })
	return mismatches
}
