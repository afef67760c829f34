package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/host"
	"github.com/forestamp/forestamp/internal/server/host/hosttest"
)

func TestConsecutiveSlowLogWritesAreOneStall(t *testing.T) {
	var detector diskStallDetector
	detector.startWrite(time.Second)
	require.False(t, detector.isStalled(2*time.Second))
	require.True(t, detector.isStalled(4*time.Second))
	detector.finishWrite(5 * time.Second)
	detector.startWrite(5100 * time.Millisecond)
	for now := 5100 * time.Millisecond; now < 10*time.Second; now += host.PollInterval {
		require.True(t, detector.isStalled(now), now)
	}
	detector.finishWrite(10 * time.Second)
	detector.startWrite(13 * time.Second)
	detector.finishWrite(14 * time.Second)
	require.False(t, detector.isStalled(14*time.Second))
}

func TestReplicaIsRebuildingBeforeItsFirstStatus(t *testing.T) {
	require.True(t, NewDriver(hosttest.NewHost("", hosttest.NewCluster(), 0)).GetStatus().Rebuilding)
}
