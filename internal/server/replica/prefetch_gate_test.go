package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPrefetchesFollowCacheMisses(t *testing.T) {
	const keyCount = prefetchKeysPerMiss
	var gate prefetchGate
	for range maxPrefetchCredit / keyCount {
		require.True(t, gate.admitKeys(keyCount, 0))
	}
	require.False(t, gate.admitKeys(keyCount, 0))
	for missCount := range int64(1000) {
		require.True(t, gate.admitKeys(keyCount, 1+missCount))
	}
	require.False(t, gate.admitKeys(keyCount, 1000))
}
