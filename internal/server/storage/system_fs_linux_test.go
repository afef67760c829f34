package storage

import (
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestWritebackIsNoFullSyncOutsideExt4(t *testing.T) {
	directory, err := os.MkdirTemp("/dev/shm", "forestamp-")
	require.NoError(t, err)
	defer func() { require.NoError(t, os.RemoveAll(directory)) }()
	file, err := newCommandFS().Create(directory+"/file", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(make([]byte, pageBytes))
	require.NoError(t, err)
	isFullSync, err := file.SyncTo(pageBytes)
	require.NoError(t, err)
	require.False(t, isFullSync)
	require.NoError(t, file.Close())
}
