package monitoring

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/api"
)

// Every 2 s the node pauses, and then trails for 600 ms.
func TestRepeatedShortPausesDoNotMakeANodeSlow(t *testing.T) {
	var window slownessWindow
	for index := range 10 * slownessSampleCount {
		require.False(t, window.addSample(slownessSample{isStalled: index%20 == 0, isTrailing: index%20 <= 6}).IsSlow)
	}
}

func TestSlowNodeStaysSlowUntilItHasRecovered(t *testing.T) {
	var window slownessWindow
	for index := range slownessSampleCount {
		window.addSample(slownessSample{isStalled: index%10 < 3, isTrailing: index%10 < 5})
	}
	for index := range 2 * slownessSampleCount {
		require.True(t, window.addSample(slownessSample{isTrailing: index%10 < 3}).IsSlow)
	}
	for range slownessSampleCount / 2 {
		window.addSample(slownessSample{})
	}
	require.False(t, window.isSlow)
}

func TestNodeThatOnlyWaitsForDecisionsDoesNotTrail(t *testing.T) {
	require.False(t, isExecutionTrailing(api.Health{IsLagging: true}, 0))
	require.False(t, isExecutionTrailing(api.Health{}, time.Second))
	require.True(t, isExecutionTrailing(api.Health{IsLagging: true}, time.Millisecond))
}
