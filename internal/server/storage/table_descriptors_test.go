package storage

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
)

// slowCloseFS counts the open tables of the ordered index, and closes them as late as a busy host does.
type slowCloseFS struct {
	vfs.FS
	mutex                   sync.Mutex
	openCount, maxOpenCount int
}

func (f *slowCloseFS) addOpenCount(delta int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.openCount += delta
	f.maxOpenCount = max(f.maxOpenCount, f.openCount)
}

func (f *slowCloseFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(path, options...)
	if err != nil || !strings.HasSuffix(path, disk.TableSuffix) || f.PathBase(f.PathDir(path)) != disk.DatabaseDirectoryName {
		return file, err
	}
	f.addOpenCount(1)
	return slowCloseFile{file, f}, nil
}

type slowCloseFile struct {
	vfs.File
	fileSystem *slowCloseFS
}

func (f slowCloseFile) Close() error {
	time.Sleep(time.Millisecond)
	f.fileSystem.addOpenCount(-1)
	return f.File.Close()
}

func TestEvictedTablesCountAsOpenTables(t *testing.T) {
	// The background readers are Pebble's statistics, a compaction and the engine's workers.
	const tableCount, readerCount, backgroundReaderCount = 300, 4, 8
	fileSystem := &slowCloseFS{FS: vfs.NewMem()}
	options := newTestOptions(fileSystem)
	options.OpenTableCount = MinOpenTableCount
	storage := openTestStorage(t, options)
	e := storage.Store.engine.Load()
	getKey := func(index int) []byte { return fmt.Appendf([]byte{schema.ResultPrefix + 1}, "%08d", index) }
	e.flushMutex.Lock()
	err := e.ingestTables(func(tables *tableSetWriter) error {
		for index := range tableCount {
			if err := tables.writeKey(getKey(index), getKey(index)); err != nil {
				return err
			}
			tables.finishTable()
		}
		return nil
	})
	e.flushMutex.Unlock()
	require.NoError(t, err)
	var readers errgroup.Group
	for range readerCount {
		readers.Go(func() error {
			for index := range tableCount {
				value, closer, err := e.database.Get(getKey(index))
				if err != nil {
					return err
				}
				assert.Equal(t, getKey(index), value)
				assert.NoError(t, closer.Close())
			}
			return nil
		})
	}
	require.NoError(t, readers.Wait())
	require.NoError(t, storage.Close())
	require.Zero(t, fileSystem.openCount)
	require.Greater(t, fileSystem.maxOpenCount, MinOpenTableCount/2, "tables within the limit stay open")
	require.LessOrEqual(t, fileSystem.maxOpenCount, MinOpenTableCount+readerCount+backgroundReaderCount)
}
