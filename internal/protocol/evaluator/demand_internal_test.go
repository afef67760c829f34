package evaluator

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestShareCountFollowsTheRecentTasksOfEachGroup(t *testing.T) {
	const groupCount = 200
	d := demand{taskCounts: make([]int, groupCount)}
	d.countTask(0)
	require.GreaterOrEqual(t, d.getShareCount(0), groupCount, "one task is no demand")
	for index := range 4 * maxTaskCount {
		d.countTask(index % 3)
	}
	require.InDelta(t, 3, d.getShareCount(0), 1)
	require.Greater(t, d.getShareCount(3), groupCount)
	for index := range 16 * maxTaskCount {
		d.countTask(index % groupCount)
	}
	require.InEpsilon(t, groupCount, d.getShareCount(0), 0.05)
}
