package indexlog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/index"
	"github.com/forestamp/forestamp/internal/server/storage/space"
)

func TestSmallIndexIsCheckpointedEarlyButSurvivesABurstOfUpdates(t *testing.T) {
	x, l := index.New(1<<20, 1<<20, 0, nil), New(nil, "index", DefaultLimits)
	defer x.ReleaseMemory()
	largeDisk, smallDisk := space.Sample{TotalBytes: 1 << 40}, space.Sample{TotalBytes: 1 << 30}
	l.hasCheckpoint = true
	l.addFile(1, 16<<20)
	require.False(t, l.IsCheckpointDue(x, largeDisk))
	l.addFile(2, 16<<20)
	require.True(t, l.IsCheckpointDue(x, largeDisk))
	require.EqualValues(t, 1<<30, l.getMaxUpdateBytes(x, largeDisk))
	require.Equal(t, smallDisk.GetHeadroomBytes(), l.getMaxUpdateBytes(x, smallDisk))
}
