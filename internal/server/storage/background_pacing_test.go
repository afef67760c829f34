package storage

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/pacing"
	"github.com/forestamp/forestamp/internal/state"
)

func TestChecksumOfABusyDiskRunsAtTheMinimumRate(t *testing.T) {
	const duration = 500 * time.Millisecond
	store, batch := openTestStorage(t, newTestOptions(vfs.NewMem())).Store, &state.WriteBatch{AppliedSlot: 1}
	for index := range 16 {
		batch.Entries = append(batch.Entries, state.Entry{Key: fmt.Sprint(index), Value: make([]byte, int(duration.Seconds()*minViewBytesPerSecond/16)), Version: 1})
	}
	applyBatch(t, store, batch)
	view := cutStore(t, store)
	defer view.Close()
	require.NoError(t, store.Flush())
	// Other work has taken the shared rate for hours.
	store.disk.Pacer.NewFlow(pacing.Bounds{Min: 1 << 20, Max: pacing.Unlimited}).ReserveBytes(1 << 40)
	start := time.Now()
	_, err := view.ComputeChecksum(t.Context())
	require.NoError(t, err)
	require.Greater(t, time.Since(start), duration*3/4)
}
