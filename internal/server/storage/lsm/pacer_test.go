package lsm

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/disk"
)

func TestCompactionsYieldToTheLogUntilTheyFallBehind(t *testing.T) {
	bounds := getCompactionBounds(20, 0)
	require.LessOrEqual(t, bounds.Min, bounds.Max/4)
	require.Greater(t, getCompactionBounds(maxDepth, 0).Min, 10*bounds.Max)

	readBounds := getCompactionBounds(20, 1000*rangeReadCompactionBytes)
	require.Greater(t, readBounds.Max, 2*bounds.Max)
	require.Equal(t, bounds.Min, readBounds.Min)
}

func TestCompactionsThatOpenWaitsForAreNotPaced(t *testing.T) {
	pacer := newCompactionPacer(disk.New(vfs.NewMem(), nil), nil)
	for _, isOpen := range []bool{false, true} {
		pacer.isPacing.Store(isOpen)
		file, err := pacer.Create("table", disk.CompactionWriteCategory)
		require.NoError(t, err)
		_, isPaced := file.(*pacedFile)
		require.Equal(t, isOpen, isPaced)
		require.NoError(t, file.Close())
	}
}

func TestCompactionOutputIsWrittenAtTheRateOfItsFlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer := newCompactionPacer(disk.New(vfs.NewMem(), nil), nil)
		pacer.isPacing.Store(true)
		file, err := pacer.Create("table", disk.CompactionWriteCategory)
		require.NoError(t, err)
		start := time.Now()
		_, err = file.Write(make([]byte, 4*minCompactionBytesPerSecond))
		require.NoError(t, errors.Join(err, file.Close()))
		require.InEpsilon(t, 4*time.Second, time.Since(start), 0.05)
	})
}

func TestCloseAbortsCompactions(t *testing.T) {
	stopping := make(chan struct{})
	d, err := Open(disk.New(vfs.NewMem(), nil), "store/database", 1<<20, 64, stopping)
	require.NoError(t, err)
	d.StartPacing()
	file, err := d.pacer.Create("table", disk.CompactionWriteCategory)
	require.NoError(t, err)
	close(stopping)
	require.NoError(t, d.Close())
	_, err = file.Write([]byte("block"))
	require.ErrorIs(t, err, pebble.ErrClosed)
	require.NoError(t, file.Close())
}
