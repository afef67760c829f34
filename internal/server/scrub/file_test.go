package scrub

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/host"
	"github.com/forestamp/forestamp/internal/topology"
)

func TestStoreIsRedundantUnlessAnUndecidedMismatchNamesIt(t *testing.T) {
	s := &Scrubber{Host: &host.Host{Layout: topology.Layout{RegionCount: 3, GroupCount: 1}, Name: "a"}}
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
		s.file.Store(&scrubFile{FirstSlot: 5, Mismatches: []shardMismatch{test.mismatch}})
		require.Equal(t, test.isRedundant, !s.IsStoreDisputed(), name)
	}
}
