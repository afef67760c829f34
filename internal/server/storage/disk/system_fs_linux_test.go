package disk

import (
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/frame"
)

func TestWritebackIsNoFullSyncOutsideExt4(t *testing.T) {
	directory, err := os.MkdirTemp("/dev/shm", "forestamp-")
	require.NoError(t, err)
	defer func() { require.NoError(t, os.RemoveAll(directory)) }()
	file, err := SystemFS.Create(directory+"/file", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(make([]byte, frame.PageBytes))
	require.NoError(t, err)
	isFullSync, err := file.SyncTo(frame.PageBytes)
	require.NoError(t, err)
	require.False(t, isFullSync)
	require.NoError(t, file.Close())
}
