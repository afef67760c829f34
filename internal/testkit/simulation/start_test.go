package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNewClusterKeepsTheContractFromWhenItIsReady(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		world := newWorldProfile(2)
		world.AttemptCost = 10 * microsecond
		c := newCluster(newScheduler(*scriptSeed+seed), world, Options{})
		s := &script{c, t}
		require.NoError(t, c.catchFailure(func() {
			s.waitUntilReady()
			s.runFor(100 * millisecond) // A heartbeat tells each node of the other group's first slot.
			s.requireWithin(1.5, s.startLoad(s.hosts, 5000, 600*time.Millisecond, s.drawTrade).summarizeCalls())
		}))
	}
}
