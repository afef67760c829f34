package listener

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWaitOfOneRoundTripIsNoStall(t *testing.T) {
	const stallTime, shortRoundTrip, longRoundTrip = 500 * time.Millisecond, 200 * time.Millisecond, 600 * time.Millisecond
	for state, expectedIsStalled := range map[sendState]bool{
		{roundTripTime: longRoundTrip, idleTime: longRoundTrip}:                     false,
		{roundTripTime: longRoundTrip, idleTime: longRoundTrip, isQueueEmpty: true}: false,
		{roundTripTime: longRoundTrip, idleTime: longRoundTrip + stallTime - 1}:     false,
		{roundTripTime: longRoundTrip, idleTime: longRoundTrip + stallTime}:         true,
		{roundTripTime: shortRoundTrip, isQueueEmpty: true}:                         true,
		{idleTime: stallTime}: true,
	} {
		require.Equal(t, expectedIsStalled, state.isStalled(stallTime), "%+v", state)
	}
}

// Each check finds 100 more bytes written, and those of delayCheckCount checks in transit.
func TestSmallRepliesInTransitHideNoStall(t *testing.T) {
	const stallTime, checkCount, never = 500 * time.Millisecond, 30, -1
	for name, test := range map[string]struct {
		roundTripTime, checkInterval   time.Duration
		delayCheckCount, expectedIndex int
		hasUnsentData                  bool
	}{
		"short round trip":      {70 * time.Millisecond, 100 * time.Millisecond, 1, 1, false},
		"long round trip":       {600 * time.Millisecond, 100 * time.Millisecond, 6, 6 + 5, false},
		"no acknowledgement":    {70 * time.Millisecond, 100 * time.Millisecond, checkCount, never, false},
		"saturated link":        {70 * time.Millisecond, 100 * time.Millisecond, 1, never, true},
		"gaps allowed progress": {70 * time.Millisecond, stallTime, 1, never, false},
	} {
		current, now, stalledIndex := stall{}, time.Now(), never
		for index := 0; index < checkCount && stalledIndex == never; index++ {
			state := sendState{roundTripTime: test.roundTripTime, hasUnsentData: test.hasUnsentData, writtenBytes: uint64(1<<16 + 100*index)}
			state.acknowledgedBytes, now = state.writtenBytes-uint64(100*test.delayCheckCount), now.Add(test.checkInterval)
			if current.recordCheck(state, now.Add(-stallTime), now) {
				stalledIndex = index
			}
		}
		require.Equal(t, test.expectedIndex, stalledIndex, name)
	}
}
