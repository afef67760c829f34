package storage

import (
	"encoding/binary"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/testkit/faultfs"
)

func TestVoteLogErasesDeletedChunksOnAFullDisk(t *testing.T) {
	t.Parallel()
	synctest.Test(t, checkVoteLogErasure)
}

// Time is simulated, so host load cannot exceed the limit. Creation times are in whole seconds, so a segment expires
// 1 s plus a quarter of the bound after its creation. That leaves 500 ms of this bound for its erasure.
func checkVoteLogErasure(t *testing.T) {
	base, secret := vfs.NewCrashableMem(), generateBytes(newRandom(1), 64)
	disk, err := faultfs.NewLimited(base, testDirectory, 8<<20)
	require.NoError(t, err)
	options := newTestOptions(unlockedFS{disk})
	options.ErasureBound = 2 * time.Second
	log := openTestStorage(t, options).Log
	require.NoError(t, log.Append(&state.LogWrite{Data: append(generateBytes(newRandom(2), minLogSegmentBytes-8<<10), secret...), MaxSlot: 1}))
	require.Eventually(t, func() bool {
		log.pool.mutex.Lock()
		defer log.pool.mutex.Unlock()
		return len(log.pool.free) >= spareSegmentCount
	}, time.Minute, time.Millisecond)
	require.NotEmpty(t, findFiles(base, testDirectory, secret))
	require.NoError(t, disk.FillDisk("/"))

	slot := state.Slot(1)
	require.Eventually(t, func() bool {
		log.Truncate(slot)
		slot++
		return log.Append(&state.LogWrite{Data: binary.AppendUvarint(nil, uint64(slot)), MaxSlot: slot}) == nil &&
			len(findFiles(base.CrashClone(vfs.CrashCloneCfg{}), testDirectory, secret)) == 0
	}, options.ErasureBound, 50*time.Millisecond)
	chunks, err := openTestStorage(t, newTestOptions(base.CrashClone(vfs.CrashCloneCfg{}))).Log.ReadChunks()
	require.NoError(t, err)
	require.Equal(t, [][]byte{binary.AppendUvarint(nil, uint64(slot))}, chunks)
}
