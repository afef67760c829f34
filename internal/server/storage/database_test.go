package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// blockedCompactionFS holds every compaction until released is closed.
type blockedCompactionFS struct {
	vfs.FS
	released chan struct{}
}

func (f blockedCompactionFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == compactionWriteCategory {
		<-f.released
	}
	return f.FS.Create(path, category)
}

func TestOpenWaitsForNoCompaction(t *testing.T) {
	fileSystem := blockedCompactionFS{vfs.NewMem(), make(chan struct{})}
	database, err := pebble.Open("state", &pebble.Options{FS: fileSystem, DisableAutomaticCompactions: true})
	require.NoError(t, err)
	for index := range 9 {
		require.NoError(t, database.Flush())
		require.NoError(t, database.Set([]byte("key"), []byte{byte(index)}, pebble.Sync))
	}
	require.NoError(t, database.Close())

	database, err = openDatabase("state", &pebble.Options{FS: fileSystem})
	require.NoError(t, err)
	require.Positive(t, database.Metrics().Compact.NumInProgress)
	value, closer, err := database.Get([]byte("key"))
	require.NoError(t, err)
	require.Equal(t, []byte{8}, value)
	require.NoError(t, closer.Close())
	close(fileSystem.released)
	require.NoError(t, database.Close())
}
