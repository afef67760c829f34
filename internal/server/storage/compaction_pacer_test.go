package storage

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestCompactionsYieldToTheLogUntilTheyFallBehind(t *testing.T) {
	var timer syncTimer
	for range 100 {
		timer.addDuration(time.Millisecond / 2)
	}
	calmRate := getCompactionRate(20, 0, timer.decayDuration())
	require.Equal(t, getCompactionRate(20, 0, 0), calmRate)
	require.Greater(t, getCompactionRate(20, 1000*rangeReadCompactionBytes, 0), 2*calmRate)

	timer.addDuration(50 * time.Millisecond)
	syncDuration := timer.decayDuration()
	require.Less(t, getCompactionRate(20, 0, syncDuration), calmRate/4)
	require.Greater(t, getCompactionRate(maxDepth, 0, syncDuration), 10*calmRate)

	for range 20 { // The log is idle.
		syncDuration = timer.decayDuration()
	}
	require.Equal(t, calmRate, getCompactionRate(20, 0, syncDuration))
}

func TestCompactionsThatOpenWaitsForAreNotPaced(t *testing.T) {
	pacer := newCompactionPacer(vfs.NewMem(), nil)
	for _, isOpen := range []bool{false, true} {
		pacer.isPacing.Store(isOpen)
		file, err := pacer.Create("table", compactionWriteCategory)
		require.NoError(t, err)
		_, isPaced := file.(*pacedFile)
		require.Equal(t, isOpen, isPaced)
		require.NoError(t, file.Close())
	}
}
