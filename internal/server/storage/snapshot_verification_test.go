package storage

import (
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/testkit/knownbug"
)

// alterRow changes one row of source without advancing its slot.
func alterRow(t *testing.T, source *testSource, entry state.Entry) {
	effectSum, err := source.store.GetEffectSum()
	require.NoError(t, err)
	applyBatch(t, source.store, &state.WriteBatch{AppliedSlot: source.store.GetAppliedSlot(), EffectSum: effectSum, Entries: []state.Entry{entry}})
}

func requireCopy(t *testing.T, target *Store, expected *model, isUnverified bool, sources ...*testSource) {
	t.Helper()
	_, err := receiveSnapshot(t, target, sources...)
	require.NoError(t, err)
	require.Equal(t, isUnverified, target.GetSnapshotProgress().IsUnverified)
	requireInstallation(t, target, expected)
	view := cutStore(t, target)
	defer view.Close()
	require.Equal(t, expected.getSortedRows(), readViewRows(t, view))
}

// The wrong peer serves about a third of the ranges, and each has a wrong row.
func TestRowsThatAMajorityOfPeersContradictsAreNotCopied(t *testing.T) {
	t.Parallel()
	sources, expected := openReplicas(t, 3)
	for row := range 100 {
		alterRow(t, sources[0], state.Entry{Key: fmt.Sprint("row/1/", row), Value: []byte("wrong"), Version: 1})
		alterRow(t, sources[0], state.Entry{Key: fmt.Sprint("row/2/", row)})
		alterRow(t, sources[0], state.Entry{Key: fmt.Sprint("surplus/", row), Value: []byte("wrong"), Version: 1})
	}
	for _, source := range sources[1:] { // They would otherwise complete the copy alone if the wrong peer is late.
		source.beforeCut = func() {
			for sources[0].readBytes.Load() == 0 {
				time.Sleep(time.Millisecond)
			}
		}
	}
	options := newTestOptions(vfs.NewMem())
	target := openTestStorage(t, options)
	requireCopy(t, target.Store, expected, false, sources...)
	require.Positive(t, target.GetMetrics().SnapshotMismatchCount)
	require.Empty(t, storagetest.ListPaths(t, options.FS, testDirectory, "DISPUTE"))
}

func TestRowsOfTwoPeersThatDifferAreNotCopiedUntilTheyAgree(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		wrong    state.Entry
		expected string
	}{
		"value":   {state.Entry{Key: "row/3/7", Value: []byte("wrong"), Version: 1}, `key "row/3/7" differs among 0, 1`},
		"missing": {state.Entry{Key: "row/3/7"}, `key "row/3/7" differs among 0, 1`},
		"surplus": {state.Entry{Key: "surplus", Value: []byte("wrong"), Version: 1}, `key "surplus" differs among 0, 1`},
		"result":  {state.Entry{Space: state.ResultSpace, Key: getResultKey(180, 1), Value: []byte("wrong"), Version: 1}, "a stored result differs among 0, 1"},
	} {
		t.Run(name, func(t *testing.T) {
			sources, expected := openReplicas(t, 2)
			alterRow(t, sources[0], test.wrong)
			fileSystem := vfs.NewCrashableMem()
			target := openTestStorage(t, newTestOptions(fileSystem)).Store
			_, err := receiveSnapshot(t, target, sources...)
			require.ErrorIs(t, err, ErrSnapshotDisputed)
			require.Equal(t, test.expected, target.GetSnapshotProgress().Refusal)
			_, err = target.InstallSnapshot()
			require.ErrorContains(t, err, "incomplete")

			// After a power loss only the wrong peer is left: first with the same cut, and then with a new one.
			target = openTestStorage(t, newTestOptions(fileSystem.CrashClone(vfs.CrashCloneCfg{}))).Store
			for range 2 {
				_, err = receiveSnapshot(t, target, sources[0])
				require.ErrorIs(t, err, ErrSnapshotDisputed)
			}

			repair := &state.WriteBatch{AppliedSlot: 190, RecordsNeededAfter: 150, Entries: []state.Entry{test.wrong}}
			repair.Entries[0].Value, repair.Entries[0].Version = []byte("rewritten"), 19
			for _, source := range sources {
				applyBatch(t, source.store, repair)
			}
			expected.applyBatch(repair)
			requireCopy(t, target, expected, false, sources...)
			require.Zero(t, target.GetSnapshotProgress())
		})
	}
}

func TestContradictedPeerIsCopiedOnceTheOperatorDeletesTheDispute(t *testing.T) {
	t.Parallel()
	sources, expected := openReplicas(t, 2)
	alterRow(t, sources[1], state.Entry{Key: "row/3/7"})
	options := newTestOptions(vfs.NewMem())
	target := openTestStorage(t, options).Store
	_, err := receiveSnapshot(t, target, sources...)
	require.ErrorIs(t, err, ErrSnapshotDisputed)
	require.NoError(t, options.FS.Remove("/data/DISPUTE"))
	requireCopy(t, target, expected, true, sources[0])
}

// The copy of one peer is interrupted, and ends with two peers after a power loss.
func TestCopyWithoutASecondPeerEndsAndStaysUnverified(t *testing.T) {
	t.Parallel()
	sources, expected := openReplicas(t, 2)
	fileSystem := vfs.NewCrashableMem()
	target := openTestStorage(t, newTestOptions(fileSystem)).Store
	sources[0].endOffset, sources[1].endOffset = 4<<20, 1
	sources[1].beforeRead = func(int64) { advanceClock(target, time.Minute) }
	_, err := receiveSnapshot(t, target, sources...)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	require.True(t, target.GetSnapshotProgress().IsUnverified)

	target = openTestStorage(t, newTestOptions(fileSystem.CrashClone(vfs.CrashCloneCfg{}))).Store
	resumed := &testSource{store: sources[0].store}
	requireCopy(t, target, expected, true, resumed, &testSource{store: sources[0].store})
	require.Less(t, resumed.readBytes.Load(), int64(8<<20))
}

// A replica keeps an expired result until a flush deletes its whole period, and never stores one that had expired before.
func TestExpiredResultsAreNoDifference(t *testing.T) {
	t.Parallel()
	sources, expected := openReplicas(t, 2)
	alterRow(t, sources[0], state.Entry{Space: state.ResultSpace, Key: getResultKey(139, 1), Value: []byte("expired"), Version: 1})
	requireCopy(t, openTestStorage(t, newTestOptions(vfs.NewMem())).Store, expected, false, sources...)
}

// A source that is down, cannot cut, or has released its snapshot for lack of space verifies nothing.
func TestWrongRowOfTheOnlySourceIsNotCopied(t *testing.T) {
	sources, _ := openReplicas(t, 1)
	alterRow(t, sources[0], state.Entry{Key: "row/3/7", Value: []byte("wrong"), Version: 1})
	target := openTestStorage(t, newTestOptions(vfs.NewMem())).Store
	installSnapshot(t, sources[0].store, target)
	read := state.ReadBatch{Entries: []state.Entry{{Key: "row/3/7"}}}
	require.NoError(t, target.Read(&read))
	var violation error
	if string(read.Entries[0].Value) == "wrong" {
		violation = errors.New("the rebuilt store has the wrong row")
	}
	knownbug.ExpectFailure(t, "unverified_snapshot_copies_wrong_row", violation)
}
