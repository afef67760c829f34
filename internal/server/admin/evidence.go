package admin

import (
	"math"
	"slices"

	"github.com/forestamp/forestamp/internal/state"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// NoCopiedSlot is the Evidence.FirstCopiedSlot of a store that holds no unverified copy.
const NoCopiedSlot = state.Slot(math.MaxUint64)

// Evidence is one replica's checksum of some data.
type Evidence struct {
	Node     string `json:"node"`
	Checksum uint64 `json:"checksum"`
	// FirstCopiedSlot is the first slot whose writes may repeat the error of a peer: 0 after an unverified
	// snapshot, or that of a dispute about effects. A complete comparison in which all replicas agree clears it.
	FirstCopiedSlot state.Slot `json:"first_copied_slot"`
}

// HasDifference reports whether evidence holds more than one checksum.
func HasDifference(evidence []Evidence) bool {
	return slices.ContainsFunc(evidence, func(item Evidence) bool { return item.Checksum != evidence[0].Checksum })
}

// ListContradicted returns the nodes whose checksum differs from that of a majority of the group's replicaCount
// replicas. The data was last written at or before writeSlot. A replica that may have copied it does not
// count toward the majority, because it would repeat the error of its source.
func ListContradicted(evidence []Evidence, writeSlot state.Slot, replicaCount int) (nodes []string) {
	counts := map[uint64]int{}
	for _, item := range evidence {
		if writeSlot < item.FirstCopiedSlot {
			counts[item.Checksum]++
		}
	}
	for _, item := range evidence {
		if counts[item.Checksum] <= replicaCount/2 {
			nodes = append(nodes, item.Node)
		}
	}
	if len(nodes) == len(evidence) {
		return nil
	}
	return nodes
}

// AddDisputedShards appends those shards of the mismatches without a majority in statuses that shards lacks. A status may be nil.
func AddDisputedShards(shards []uint32, statuses ...*adminv1.NodeStatus) []uint32 {
	for _, status := range statuses {
		for _, mismatch := range status.GetShardMismatches() {
			if !mismatch.HasMajority && !mismatch.InEffects && !slices.Contains(shards, mismatch.Shard) {
				shards = append(shards, mismatch.Shard)
			}
		}
	}
	return shards
}
