package votelog

import (
	"encoding/binary"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/tools/faultfs"
)

func TestVoteLogErasesDeletedChunksOnAFullDisk(t *testing.T) {
	t.Parallel()
	synctest.Test(t, checkVoteLogErasure)
}

// Time is simulated, so host load cannot exceed the limit. Creation times are in whole seconds, so a segment expires
// 1 s plus a quarter of the bound after its creation. That leaves 500 ms of this bound for its erasure.
func checkVoteLogErasure(t *testing.T) {
	base, secret := vfs.NewCrashableMem(), storagetest.GenerateBytes(storagetest.NewRandom(1), 64)
	disk, err := faultfs.NewLimited(base, testDirectory, 8<<20)
	require.NoError(t, err)
	const erasureBound = 2 * time.Second
	log, err := startLog(t, disk, testDirectory, erasureBound/4)
	require.NoError(t, err)
	require.NoError(t, log.Append(&state.LogWrite{Data: append(storagetest.GenerateBytes(storagetest.NewRandom(2), MinLogSegmentBytes-8<<10), secret...), MaxSlot: 1}))
	require.Eventually(t, func() bool {
		log.pool.mutex.Lock()
		defer log.pool.mutex.Unlock()
		return len(log.pool.free) >= spareSegmentCount
	}, time.Minute, time.Millisecond)
	require.NotEmpty(t, storagetest.FindFiles(base, testDirectory, secret))
	require.NoError(t, disk.FillDisk("/"))

	slot := state.Slot(1)
	require.Eventually(t, func() bool {
		log.Truncate(slot)
		slot++
		return log.Append(&state.LogWrite{Data: binary.AppendUvarint(nil, uint64(slot)), MaxSlot: slot}) == nil &&
			len(storagetest.FindFiles(base.CrashClone(vfs.CrashCloneCfg{}), testDirectory, secret)) == 0
	}, erasureBound, 50*time.Millisecond)
	chunks, err := openTestLog(t, base.CrashClone(vfs.CrashCloneCfg{})).ReadChunks()
	require.NoError(t, err)
	require.Equal(t, [][]byte{binary.AppendUvarint(nil, uint64(slot))}, chunks)
}
