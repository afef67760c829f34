package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol/node"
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
	s.scrub.file.Store(&scrubFile{})
	s.published.Store(&publishedStatus{Status: node.Status{Ready: true}, running: true})
	require.False(t, s.GetHealth().IsUnavailable)

	clock.monotonic += 240 * time.Hour
	require.True(t, s.GetHealth().IsUnavailable)

	s.published.Store(&publishedStatus{Status: node.Status{Ready: true}, running: true, publishedAt: clock.monotonic})
	require.False(t, s.GetHealth().IsUnavailable)
}
