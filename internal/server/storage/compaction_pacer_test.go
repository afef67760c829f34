package storage

import (
	"testing"
	"time"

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
