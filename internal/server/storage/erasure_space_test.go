package storage

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/testkit/faultfs"
)

// The tables take 24 of 36 MiB, so their compaction never fits. One value is inline in a table, and one is written after the first pass.
func TestValuesAreErasedWithoutRoomForACompaction(t *testing.T) {
	t.Parallel()
	base := vfs.NewMem()
	inlineRow := writeInlineTables(t, base, 24).getSortedRows()[6000]
	disk, err := faultfs.NewLimited(base, testDirectory, 36<<20)
	require.NoError(t, err)
	test := &erasureTest{T: t, options: newTestOptions(unlockedFS{disk})}
	test.options.RecordBytes, test.options.FlushInterval = 1<<20, 10*time.Millisecond
	test.storage = openTestStorage(t, test.options)
	test.applyAfter(1000*DefaultErasureBound, state.WriteBatch{})
	requireErasure := func(key string, secret []byte) {
		require.NotEmpty(t, findFiles(base, testDirectory, secret))
		test.applyAfter(time.Second, state.WriteBatch{Entries: []state.Entry{{Key: key}}})
		test.applyAfter(DefaultErasureBound/2, state.WriteBatch{})
		for deadline := time.Now().Add(time.Minute); len(findFiles(base, testDirectory, secret)) > 0; time.Sleep(100 * time.Millisecond) {
			require.True(t, time.Now().Before(deadline), "the value of key %q remains", key)
			test.applyAfter(time.Second, state.WriteBatch{})
		}
	}
	requireErasure(inlineRow.Key, inlineRow.Value)
	secret := generateBytes(newRandom(7), 64)
	test.applyAfter(time.Second, state.WriteBatch{Entries: []state.Entry{{Key: "deleted", Value: secret, Version: 1}, {Key: "live", Value: []byte("value"), Version: 1}}})
	requireErasure("deleted", secret)
}
