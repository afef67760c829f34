package ordering_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
)

// Two YES votes and one NO vote leave the attempt unsure, and the other two replicas never vote.
func TestWaitForASlowReplicasVoteIsBetweenThoseForASilentAndAHealthyOne(t *testing.T) {
	measureWait := func(health wire.Health) time.Duration {
		g := startGroup(t, 5)
		g.stopMembers(3, 4)
		context := g.members[0].context
		context.View.Health[3], context.View.Health[4] = health, health
		copy(context.View.RoundTrips[:], []time.Duration{0, 20 * oneWayDelay, 2 * oneWayDelay, 2 * oneWayDelay, 2 * oneWayDelay})
		g.sendAttempt(2)
		start := g.now
		g.sendAttempt(3)
		g.runUntil("the unsure confirm", func() bool { return context.Counters[protocol.UnsureConfirms] > 0 })
		return g.now - start
	}
	slowWait := measureWait(wire.Slow)
	require.Greater(t, slowWait, measureWait(wire.Silent))
	require.Less(t, slowWait, measureWait(wire.Healthy)/2)
}
