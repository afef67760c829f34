package server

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
