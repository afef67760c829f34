package wire_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/topology"
)

func TestReadIDsAboveOneMinimumDiffer(t *testing.T) {
	minID, ids := wire.NewReadID(7, 12345), map[wire.AttemptID]bool{}
	for coordinator := range topology.NodeID(10) {
		for sequence := range uint64(1000) {
			id := wire.NewReadIDAbove(minID, coordinator, 12000+sequence)
			require.Greater(t, id, minID)
			ids[id] = true
		}
	}
	require.Len(t, ids, 10*1000)
	require.True(t, wire.HasReadIDAbove(minID))
	require.False(t, wire.HasReadIDAbove(math.MaxUint64))
}
