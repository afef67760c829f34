package disk

import (
	"log/slog"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestCanceledWaitFailsOnlyIfTheDiskIsStillFull(t *testing.T) {
	for _, expected := range []error{nil, syscall.ENOSPC} {
		fileSystem := New(vfs.NewMem(), slog.New(slog.DiscardHandler))
		isCanceled := false
		err := fileSystem.RetryWhileFull("/file", false, func() error {
			if isCanceled {
				return expected
			}
			isCanceled = true
			fileSystem.CancelSpaceWaits()
			return syscall.ENOSPC
		})
		require.ErrorIs(t, err, expected)
		require.ErrorIs(t, fileSystem.GetFailure(), expected)
	}
}
