package api

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestConnectionsWithManyUploadsLeaveMemoryForAnother(t *testing.T) {
	pool := newMemoryBudget(88 << 20).smallUploads
	var owners [4]uploadOwner
	for index := range 600 {
		pool.allocateBuffer(&owners[index%3], 100_000)
	}
	for index := range 20 {
		require.NotNil(t, pool.allocateBuffer(&owners[3], 50_000).data.Load())
		pool.allocateBuffer(&owners[index%3], 100_000)
	}
	require.Len(t, owners[3].buffers, 20)
	require.LessOrEqual(t, pool.usedBytes, pool.capacity)
}

func TestUploadDisplacesAnEqualOneOnlyIfThatIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := newMemoryBudget(1 << 19).smallUploads
		var owners [3]uploadOwner
		oldest := pool.allocateBuffer(&owners[0], pool.capacity/2)
		time.Sleep(249 * time.Millisecond)
		newest := pool.allocateBuffer(&owners[1], pool.capacity/2)
		require.Nil(t, pool.allocateBuffer(&owners[2], pool.capacity/2).data.Load())
		time.Sleep(time.Millisecond)
		require.NotNil(t, pool.allocateBuffer(&owners[2], pool.capacity/2).data.Load())
		require.Nil(t, oldest.data.Load())
		require.NotNil(t, newest.data.Load())
		pool.releaseBuffer(&owners[0], oldest)
		require.Equal(t, pool.capacity, pool.usedBytes)
	})
}
