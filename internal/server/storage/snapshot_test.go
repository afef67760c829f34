package storage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/frame"
	"github.com/forestamp/forestamp/internal/server/storage/pacing"
	"github.com/forestamp/forestamp/internal/server/storage/snapshot"
	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
	"github.com/forestamp/forestamp/internal/state"
)

func openLoadedStorage(t *testing.T, options Options, batchCount, maxValueBytes int) (*Storage, []*state.WriteBatch) {
	storage, random := openTestStorage(t, options), storagetest.NewRandom(5)
	var batches []*state.WriteBatch
	for index := 1; index <= batchCount; index++ {
		batches = append(batches, generateBatch(random, index, maxValueBytes))
		applyBatch(t, storage.Store, batches[index-1])
		if index%4 == 0 {
			require.NoError(t, storage.Store.Flush())
		}
	}
	return storage, batches
}

func installSnapshot(t testing.TB, source, target *Store) {
	t.Helper()
	slot, err := receiveSnapshot(t, target, &testSource{store: source})
	require.NoError(t, err)
	installed, err := target.InstallSnapshot()
	require.NoError(t, err)
	require.True(t, installed)
	require.Equal(t, slot, target.GetDurableSlot())
}

// testSource connects a receiver to a store, counts the bytes that it reads, and injects faults.
type testSource struct {
	store     *Store
	readBytes atomic.Int64
	// If not 0, every read fails from endOffset on, and the byte at damagedOffset is changed.
	endOffset, damagedOffset int64
	cutError                 error
	beforeCut                func()
	beforeRead               func(readBytes int64)
}

type testStream struct {
	net.Conn
	source *testSource
}

func (s testStream) Read(buffer []byte) (int, error) {
	if s.source.beforeRead != nil {
		s.source.beforeRead(s.source.readBytes.Load())
	}
	if s.source.endOffset > 0 && s.source.readBytes.Load() >= s.source.endOffset {
		return 0, io.ErrUnexpectedEOF
	}
	count, err := s.Conn.Read(buffer)
	if index := s.source.damagedOffset - s.source.readBytes.Add(int64(count)) + int64(count); s.source.damagedOffset > 0 && index >= 0 && index < int64(count) {
		buffer[index] ^= 1
	}
	return count, err
}

func (s *testSource) cutState(_ context.Context, slot state.Slot) (*View, error) {
	if s.beforeCut != nil {
		s.beforeCut()
	}
	if s.cutError != nil {
		return nil, s.cutError
	}
	effectSum, err := s.store.GetEffectSum()
	if err != nil {
		return nil, err
	}
	return s.store.Apply(&state.WriteBatch{AppliedSlot: slot, EffectSum: effectSum, Cut: true})
}

func (s *testSource) useStream(ctx context.Context, use func(io.ReadWriter) error) error {
	sourceEnd, targetEnd := net.Pipe()
	served := make(chan struct{})
	go func() {
		defer close(served)
		_ = s.store.ServeSnapshot(ctx, 0, sourceEnd, s.cutState) // The receiver observes any failure.
		_ = sourceEnd.Close()
	}()
	defer context.AfterFunc(ctx, func() { _ = targetEnd.Close() })()
	defer func() { _ = targetEnd.Close(); <-served }()
	return use(testStream{targetEnd, s})
}

// receiveSnapshot has the sources cut at the applied slot of the first.
func receiveSnapshot(t testing.TB, target *Store, sources ...*testSource) (state.Slot, error) {
	var peers []SnapshotSource
	for index, source := range sources {
		peers = append(peers, SnapshotSource{Name: fmt.Sprint(index), UseStream: source.useStream})
	}
	return target.ReceiveSnapshot(t.Context(), peers, sources[0].store.GetAppliedSlot)
}

func reportProgress(t *testing.T, target, source *Store, isCaughtUp bool) {
	require.NoError(t, (&testSource{store: source}).useStream(t.Context(), func(stream io.ReadWriter) error { return target.ReportProgress(stream, isCaughtUp) }))
}

func requireInstallation(t *testing.T, target *Store, expected *model) {
	t.Helper()
	installed, err := target.InstallSnapshot()
	require.NoError(t, err)
	require.True(t, installed)
	expected.requireEqual(t, target)
}

// openReplicas returns stores with the same batches, flushed at different slots.
func openReplicas(t *testing.T, replicaCount int) (sources []*testSource, expected *model) {
	for replica := range replicaCount {
		options, random := newTestOptions(vfs.NewMem()), storagetest.NewRandom(5)
		options.RecordBytes, options.SnapshotBytesPerSecond = 1, 1<<30
		store := openTestStorage(t, options).Store
		expected = newModel()
		for index := 1; index <= 18; index++ {
			batch := generateBatch(random, index, 20_000)
			for row := range 100 {
				batch.Entries = append(batch.Entries, state.Entry{Key: fmt.Sprintf("row/%d/%d", index, row), Value: storagetest.GenerateBytes(random, 5000), Version: 1})
			}
			applyBatch(t, store, batch)
			if expected.applyBatch(batch); index%(replica+3) == 0 {
				require.NoError(t, store.Flush())
			}
		}
		sources = append(sources, &testSource{store: store})
	}
	return sources, expected
}

// advanceStore applies and flushes batchCount further batches, each of which exceeds a budget of 1 byte.
func advanceStore(t *testing.T, store *Store, batchCount int) (batches []*state.WriteBatch) {
	for range batchCount {
		index := int(store.GetAppliedSlot())/10 + 1
		batches = append(batches, generateBatch(storagetest.NewRandom(uint64(index)), index, 100))
		applyBatch(t, store, batches[len(batches)-1])
		require.NoError(t, store.Flush())
	}
	return batches
}

// waitUntil is for goroutines that cannot fail the test.
func waitUntil(condition func() bool) {
	for !condition() {
		time.Sleep(time.Millisecond)
	}
}

func isCompacted(t *testing.T, store *Store, after state.Slot) bool {
	read := state.RecordRead{After: after, Through: store.GetAppliedSlot(), MaxBytes: 1}
	require.NoError(t, store.ReadRecords(&read))
	return read.Compacted
}

func TestSnapshotComesFromAllSourcesAndSurvivesLossOfOne(t *testing.T) {
	sources, expected := openReplicas(t, 3)
	// No source gets far before all have begun, so the shares do not depend on scheduling.
	for _, source := range sources {
		source.beforeRead = func(readBytes int64) {
			for _, other := range sources {
				waitUntil(func() bool { return readBytes < 600_000 || other.readBytes.Load() > 100_000 })
			}
		}
	}
	sources[0].endOffset = 500_000
	options := newTestOptions(vfs.NewMem())
	options.SnapshotBytesPerSecond = snapshot.StreamBytesPerSecond
	target := openTestStorage(t, options).Store
	_, err := receiveSnapshot(t, target, sources...)
	require.NoError(t, err)
	progress := target.GetSnapshotProgress()
	require.Equal(t, progress.TotalBytes, progress.CopiedBytes)
	require.InEpsilon(t, progress.TotalBytes, sources[1].readBytes.Load()+sources[2].readBytes.Load(), 0.3)
	requireInstallation(t, target, expected)
	require.Zero(t, target.GetSnapshotProgress())
	require.Equal(t, 1, target.engine.Load().database.Metrics().ReadAmp(), "the copy needs no compaction")
}

func TestSnapshotComesFromOneSourceIfNoneCanCut(t *testing.T) {
	sources, expected := openReplicas(t, 2)
	advanceStore(t, sources[1].store, 1)
	for _, source := range sources {
		source.cutError = errors.New("an attempt is deferred")
	}
	target := openTestStorage(t, newTestOptions(vfs.NewMem())).Store
	_, err := receiveSnapshot(t, target, sources...)
	require.NoError(t, err)
	requireInstallation(t, target, expected)
}

func TestSnapshotWaitsForLaterCutIfFirstSourceFails(t *testing.T) {
	t.Parallel() // It waits for the hash of a failed source.
	sources, expected := openReplicas(t, 2)
	sources[0].endOffset = 500_000
	sources[1].beforeCut = func() {
		waitUntil(func() bool { return sources[0].readBytes.Load() >= sources[0].endOffset })
		time.Sleep(snapshot.MinSourceRetryDelay)
	}
	target := openTestStorage(t, newTestOptions(vfs.NewMem())).Store
	_, err := receiveSnapshot(t, target, sources...)
	require.NoError(t, err)
	requireInstallation(t, target, expected)
}

// The cuts are reached after cutTimeout, during the copy of one source's state, as when a group regains its quorum.
func TestLateCutDoesNotReplaceTheSnapshotBeingCopied(t *testing.T) {
	t.Parallel()
	sources, expected := openReplicas(t, 2)
	target := openTestStorage(t, newTestOptions(vfs.NewMem())).Store
	for _, source := range sources {
		source.beforeCut = func() { waitUntil(func() bool { return target.GetSnapshotProgress().TotalBytes > 0 }) }
		source.store.snapshotFlow.SetBounds(pacing.GetBounds(4 << 20))
	}
	_, err := receiveSnapshot(t, target, sources...)
	require.NoError(t, err)
	require.Len(t, sources[0].store.engine.Load().views, 1)
	requireInstallation(t, target, expected)
}

func TestSnapshotResumesFromAnotherSourceAfterRestart(t *testing.T) {
	t.Parallel() // It waits for the hash of a failed source.
	sources, expected := openReplicas(t, 2)
	options := newTestOptions(vfs.NewMem())
	options.SnapshotBytesPerSecond = snapshot.StreamBytesPerSecond
	target := openTestStorage(t, options)
	sources[0].endOffset, sources[1].endOffset = 4<<20, 4<<20
	_, err := receiveSnapshot(t, target.Store, sources...)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	_, err = target.Store.InstallSnapshot()
	require.ErrorContains(t, err, "incomplete")
	require.NoError(t, target.Close())

	source := &testSource{store: sources[1].store}
	advanceStore(t, source.store, 12)
	target = openTestStorage(t, options)
	view := cutStore(t, target.Store)
	slot, err := receiveSnapshot(t, target.Store, source)
	require.NoError(t, err)
	require.Equal(t, state.Slot(180), slot)
	require.Less(t, source.readBytes.Load(), target.Store.GetSnapshotProgress().TotalBytes*2/3)
	requireInstallation(t, target.Store, expected)
	_, err = view.ComputeChecksum(t.Context())
	require.ErrorIs(t, err, errStoreReplaced)
}

func TestSnapshotRestartsIfNoSourceHoldsIt(t *testing.T) {
	sources, expected := openReplicas(t, 2)
	target := openTestStorage(t, newTestOptions(vfs.NewMem())).Store
	sources[0].endOffset = 4 << 20
	_, err := receiveSnapshot(t, target, sources[0])
	require.Error(t, err)
	expected.applyBatch(advanceStore(t, sources[1].store, 1)[0])
	advanceClock(target, snapshot.LeaseTimeout)
	_, err = receiveSnapshot(t, target, sources[1])
	require.NoError(t, err)
	requireInstallation(t, target, expected)
}

func TestRecordsStayPinnedWhileThePeerMakesProgress(t *testing.T) {
	sources, _ := openReplicas(t, 1)
	source, target := sources[0].store, openTestStorage(t, newTestOptions(vfs.NewMem())).Store
	installSnapshot(t, source, target)
	batches := advanceStore(t, source, 20)
	for _, batch := range batches[:10] {
		reportProgress(t, target, source, false)
		advanceClock(source, snapshot.LeaseTimeout*3/4)
		advanceStore(t, source, 1)
		require.False(t, isCompacted(t, source, target.GetDurableSlot()))
		applyBatch(t, target, batch)
		require.NoError(t, target.Flush())
	}
	require.True(t, isCompacted(t, source, 180), "the pin follows the peer")
	require.Empty(t, source.engine.Load().views, "the snapshot is released")

	for _, expected := range []bool{false, true} {
		reportProgress(t, target, source, false)
		advanceClock(source, snapshot.LeaseTimeout*3/4)
		advanceStore(t, source, 1)
		require.Equal(t, expected, isCompacted(t, source, target.GetDurableSlot()), "reports without progress renew nothing")
	}
}

func TestLeaseEndsWhenThePeerIsSilentOrHasCaughtUp(t *testing.T) {
	for _, isCaughtUp := range []bool{false, true} {
		sources, _ := openReplicas(t, 1)
		source, target := sources[0].store, openTestStorage(t, newTestOptions(vfs.NewMem())).Store
		installSnapshot(t, source, target)
		if isCaughtUp {
			reportProgress(t, target, source, true)
		} else {
			advanceClock(source, snapshot.LeaseTimeout)
		}
		advanceStore(t, source, 10)
		require.True(t, isCompacted(t, source, 180))
		require.Empty(t, source.engine.Load().views)
		require.Equal(t, state.Slot(math.MaxUint64), source.engine.Load().leases.ExpireLeases())
	}
}

func TestLeaseOfASilentPeerEndsWithinAQuarterOfTheErasureBound(t *testing.T) {
	options := newTestOptions(vfs.NewMem())
	options.ErasureBound = 2 * time.Minute
	source, _ := openLoadedStorage(t, options, 4, 100)
	installSnapshot(t, source.Store, openTestStorage(t, newTestOptions(vfs.NewMem())).Store)
	advanceClock(source.Store, options.ErasureBound/4)
	require.Equal(t, state.Slot(math.MaxUint64), source.Store.engine.Load().leases.ExpireLeases())
	require.False(t, source.Store.engine.Load().hasViewBefore(math.MaxUint64))
}

func TestPendingCutPinsAllRecordsUntilItFails(t *testing.T) {
	sources, _ := openReplicas(t, 1)
	source, target := sources[0].store, openTestStorage(t, newTestOptions(vfs.NewMem())).Store
	leases := source.engine.Load().leases
	var pinnedAfter state.Slot
	failing := &testSource{store: source, cutError: io.EOF, beforeCut: func() {
		for range 2 { // The second report shows progress.
			applyRecord(t, target, time.Hour, []byte("record"))
			reportProgress(t, target, source, false)
		}
		pinnedAfter = leases.ExpireLeases()
	}}
	_, err := SnapshotSource{UseStream: failing.useStream}.RequestManifest(t.Context(), source.GetAppliedSlot())
	require.Error(t, err)
	require.Zero(t, pinnedAfter)

	advanceClock(source, snapshot.LeaseTimeout)
	failing.beforeCut = nil
	_, err = SnapshotSource{UseStream: failing.useStream}.RequestManifest(t.Context(), source.GetAppliedSlot())
	require.Error(t, err)
	require.Equal(t, state.Slot(math.MaxUint64), leases.ExpireLeases())
}

func TestSizeOfAnEncryptedSnapshotDoesNotShowEqualValues(t *testing.T) {
	const valueBytes = 100_000
	for _, isEncrypted := range []bool{false, true} {
		options := newTestOptions(vfs.NewMem())
		options.EncryptsSnapshots = isEncrypted
		source, target := &testSource{store: openTestStorage(t, options).Store}, openTestStorage(t, newTestOptions(vfs.NewMem())).Store
		value := make([]byte, valueBytes)
		batch := &state.WriteBatch{AppliedSlot: 1, Entries: []state.Entry{{Key: "{a}guess", Value: value, Version: 1}, {Key: "{a}secret", Value: value, Version: 1}}}
		applyBatch(t, source.store, batch)
		_, err := receiveSnapshot(t, target, source)
		require.NoError(t, err)
		require.Equal(t, isEncrypted, source.readBytes.Load() >= 2*valueBytes)
		requireInstallation(t, target, newModel(batch))
	}
}

func TestDamagedSnapshotChunkIsRejected(t *testing.T) {
	source, batches := openLoadedStorage(t, newTestOptions(vfs.NewMem()), 8, 20_000)
	options := newTestOptions(vfs.NewMem())
	options.SnapshotBytesPerSecond = 1 << 20 // One stream, so that the offset is within a chunk.
	target := openTestStorage(t, options)
	_, err := receiveSnapshot(t, target.Store, &testSource{store: source.Store, damagedOffset: 100_000})
	require.ErrorIs(t, err, frame.ErrChecksum)
	installSnapshot(t, source.Store, target.Store)
	newModel(batches...).requireEqual(t, target.Store)
}

func TestOlderSnapshotIsNotInstalled(t *testing.T) {
	source, _ := openLoadedStorage(t, newTestOptions(vfs.NewMem()), 2, 100)
	target, batches := openLoadedStorage(t, newTestOptions(vfs.NewMem()), 3, 100)
	_, err := receiveSnapshot(t, target.Store, &testSource{store: source.Store})
	require.NoError(t, err)
	installed, err := target.Store.InstallSnapshot()
	require.NoError(t, err)
	require.False(t, installed)
	require.Equal(t, state.Slot(30), target.Store.GetDurableSlot())
	newModel(batches...).requireEqual(t, target.Store)
}

func TestOvertakenCopyIsRemovedAtStart(t *testing.T) {
	options := newTestOptions(vfs.NewMem())
	source, _ := openLoadedStorage(t, newTestOptions(vfs.NewMem()), 2, 100)
	target, _ := openLoadedStorage(t, options, 3, 100)
	_, err := receiveSnapshot(t, target.Store, &testSource{store: source.Store})
	require.NoError(t, err)
	require.NoError(t, target.Close())
	require.Len(t, storagetest.ListPaths(t, options.FS, testDirectory, disk.IncomingDirectoryName), 1)
	openTestStorage(t, options)
	require.Empty(t, storagetest.ListPaths(t, options.FS, testDirectory, disk.IncomingDirectoryName))
}

func TestOvertakenCopyIsRemovedWhileRunning(t *testing.T) {
	options := newTestOptions(vfs.NewMem())
	source, _ := openLoadedStorage(t, newTestOptions(vfs.NewMem()), 2, 100)
	target := openTestStorage(t, options).Store
	_, err := receiveSnapshot(t, target, &testSource{store: source.Store})
	require.NoError(t, err)
	for _, expectedCount := range []int{1, 0} {
		advanceStore(t, target, 1)
		require.NoError(t, target.RemoveOvertakenSnapshot())
		require.Len(t, storagetest.ListPaths(t, options.FS, testDirectory, disk.IncomingDirectoryName), expectedCount)
	}
}
