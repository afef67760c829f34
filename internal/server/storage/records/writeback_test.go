package records

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
	"github.com/forestamp/forestamp/internal/state"
)

// blockedWritebackFS makes SyncTo wait for its result. As in the kernel, no other call reports that error.
type blockedWritebackFS struct {
	vfs.FS
	results chan error
}

type blockedWritebackFile struct {
	vfs.File
	results chan error
}

func (b blockedWritebackFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := b.FS.Create(path, category)
	return blockedWritebackFile{file, b.results}, err
}

func (f blockedWritebackFile) SyncTo(int64) (bool, error) { return false, <-f.results }

func TestWritebackDelaysNoAppendAndItsFailureFailsTheSync(t *testing.T) {
	fileSystem, random := blockedWritebackFS{vfs.NewMem(), make(chan error)}, storagetest.NewRandom(1)
	store := openRecords(t, fileSystem, 0, &schema.Metadata{})
	for slot := state.Slot(1); slot <= 4; slot++ {
		require.NoError(t, store.AppendRecords([]state.SlotRecord{{Slot: slot, Data: storagetest.GenerateBytes(random, disk.WritebackBytes)}}))
	}
	require.NoError(t, store.disk.GetFailure())
	work := store.SealRecords(&schema.Metadata{AppliedSlot: 4})
	go func() { fileSystem.results <- syscall.EIO }()
	require.ErrorIs(t, store.SyncRecords(work), syscall.EIO)
}
