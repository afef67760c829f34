package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/topology"
)

func TestDisputedStoreIsNotRedundant(t *testing.T) {
	s, view := &Server{layout: topology.Layout{RegionCount: 3, GroupCount: 1}, options: Options{NodeName: "a"}}, &protocol.View{Groups: make([]wire.GroupStatus, 1)}
	for region := range s.layout.RegionCount {
		view.Peers[region].Durable = 100
	}
	newRow := func(returnedChecksum uint64) *differingRow {
		return &differingRow{WriteSlot: 1, Evidence: []admin.Evidence{
			{Node: "a", Checksum: 1, FirstCopiedSlot: 2}, {Node: "b", Checksum: 2, FirstCopiedSlot: 2}, {Node: "c", Checksum: returnedChecksum, FirstCopiedSlot: 2},
		}}
	}
	for name, test := range map[string]struct {
		mismatch    shardMismatch
		isRedundant bool
	}{
		"disputed":                           {shardMismatch{Replicas: []string{"a", "b"}, Slot: 5}, false},
		"contradicted by a returned replica": {shardMismatch{Replicas: []string{"a", "b"}, Slot: 5, Row: newRow(2)}, true},
		"confirmed by a returned replica":    {shardMismatch{Replicas: []string{"a", "b"}, Slot: 5, Row: newRow(1)}, false},
		"earlier store":                      {shardMismatch{Replicas: []string{"a", "b"}, Slot: 4}, true},
		"other replicas":                     {shardMismatch{Replicas: []string{"b", "c"}, Slot: 5}, true},
	} {
		s.scrub.file.Store(&scrubFile{FirstSlot: 5, Mismatches: []shardMismatch{test.mismatch}})
		require.Equal(t, test.isRedundant, s.getRedundantSlot(view) > 0, name)
	}
}

func TestContradictedReplicaStaysRecordedAfterItsMismatchEnds(t *testing.T) {
	s := new(Server)
	s.publishScrubFile(&scrubFile{Mismatches: []shardMismatch{{HasMajority: true, Replicas: []string{"a"}, Slot: 7}}})
	for _, mismatches := range [][]shardMismatch{
		{{HasMajority: true, Replicas: []string{"a", "b"}, Slot: 5}, {Replicas: []string{"b", "c"}, Slot: 9}}, nil,
	} {
		s.changeScrubFile(func(file *scrubFile) { file.Mismatches = mismatches })
	}
	require.Equal(t, map[string]uint64{"a": 7, "b": 5}, s.scrub.file.Load().LastContradictedSlots)
}
