package server

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol/node"
	"github.com/forestamp/forestamp/internal/server/config"
)

type manualClock struct {
	Clock
	monotonic time.Duration
}

func (c *manualClock) GetMonotonic() time.Duration { return c.monotonic }

func TestNodeIsUnavailableBetweenAMonotonicStepAndItsNextStatus(t *testing.T) {
	clock := &manualClock{monotonic: time.Second}
	s := &Server{clock: clock}
	s.replica.Store(&replica{})
	s.membership.isCurrent.Store(true)
	s.scrub.file.Store(&scrubFile{})
	s.published.Store(&publishedStatus{Status: node.Status{Ready: true}, running: true})
	require.False(t, s.GetHealth().IsUnavailable)

	clock.monotonic += 240 * time.Hour
	require.True(t, s.GetHealth().IsUnavailable)

	s.published.Store(&publishedStatus{Status: node.Status{Ready: true}, running: true, publishedAt: clock.monotonic})
	require.False(t, s.GetHealth().IsUnavailable)
}

func TestNodeIsNotReadyUntilItsIdentityIsCurrent(t *testing.T) {
	s := &Server{clock: &manualClock{}}
	s.scrub.file.Store(&scrubFile{})
	s.published.Store(&publishedStatus{Status: node.Status{Ready: true}, running: true})
	require.False(t, s.isReady())
	s.membership.isCurrent.Store(true)
	require.True(t, s.isReady())
}

func TestConsecutiveSlowLogWritesAreOneStall(t *testing.T) {
	var detector diskStallDetector
	detector.startWrite(time.Second)
	require.False(t, detector.isStalled(2*time.Second))
	require.True(t, detector.isStalled(4*time.Second))
	detector.finishWrite(5 * time.Second)
	detector.startWrite(5100 * time.Millisecond)
	for now := 5100 * time.Millisecond; now < 10*time.Second; now += statusInterval {
		require.True(t, detector.isStalled(now), now)
	}
	detector.finishWrite(10 * time.Second)
	detector.startWrite(13 * time.Second)
	detector.finishWrite(14 * time.Second)
	require.False(t, detector.isStalled(14*time.Second))
}

func TestReplicaIsRebuildingBeforeItsFirstStatus(t *testing.T) {
	cluster := config.NewCluster()
	cluster.Regions, cluster.Nodes = []string{"a"}, []config.Node{{Name: "a0", Region: "a"}}
	require.True(t, newServer(Options{Logger: slog.New(slog.DiscardHandler)}, cluster, 0).published.Load().Rebuilding)
}
