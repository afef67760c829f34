package storage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forestamp/forestamp/internal/state"
)

const (
	// cutTimeout ends the wait for a common cut, which a group without a quorum never reaches.
	cutTimeout = 10 * time.Second
	// streamBytesPerSecond is what one stream is expected to carry: a TCP window of
	// 4 MiB in 190 ms, less the pauses between ranges. It sets the number of streams.
	streamBytesPerSecond = 12 << 20
	maxStreamsPerSource  = 32
	// streamMemoryBytes is the heap of one stream: a frame, its decoded chunk, and the buffers of the writers.
	// All streams together may take streamMemoryPercent of Options.MemoryBytes.
	streamMemoryBytes   = 5 << 20
	streamMemoryPercent = 25
	// A source that failed is retried after a delay that doubles between these.
	minSourceRetryDelay = 250 * time.Millisecond
	maxSourceRetryDelay = 30 * time.Second
)

// SnapshotSource is a peer of the same group.
type SnapshotSource struct {
	Name string
	// UseStream passes use a new stream to the peer's ServeSnapshot, and closes it afterwards or when ctx ends.
	UseStream func(ctx context.Context, use func(io.ReadWriter) error) error
}

// SnapshotProgress describes a transfer, by the sources' estimate of the size on disk.
type SnapshotProgress struct {
	CopiedBytes, TotalBytes int64
	// MissingBytes is the disk space without which the transfer cannot continue, as of its last attempt.
	MissingBytes int64
}

// snapshotTransfer is the receiver's state of one snapshot, kept across calls of ReceiveSnapshot.
type snapshotTransfer struct {
	manifest      snapshotManifest
	startedAt     time.Time
	receivedBytes atomic.Int64
	copiedBytes   atomic.Int64
	missingBytes  atomic.Int64
	progressAt    atomic.Pointer[time.Time]
	// hasDirectory is set once the incoming directory holds the manifest. Guarded by Store.receiveMutex.
	hasDirectory bool
	// isComplete is set once this process has found every range. A copy may lose files between two processes. Guarded by Store.receiveMutex.
	isComplete bool
}

func (t *snapshotTransfer) recordProgress(byteCount int) {
	t.receivedBytes.Add(int64(byteCount))
	t.progressAt.Store(new(time.Now()))
}

// shouldResume reports whether the sources, which may return, have been unavailable for less
// time than copying again would take. A link may be far slower than bytesPerSecond.
func (t *snapshotTransfer) shouldResume(now time.Time, bytesPerSecond int64) bool {
	progressAt := *t.progressAt.Load()
	copyTime := time.Duration(float64(t.copiedBytes.Load()) / float64(bytesPerSecond) * float64(time.Second))
	if copyTime < minSourceRetryDelay { // Any retry would take longer.
		copyTime = 0
	}
	return now.Sub(progressAt) < min(max(copyTime, progressAt.Sub(t.startedAt)), leaseTimeout)
}

// getMaxStreamCount bounds the streams per source by the limit on open files.
func getMaxStreamCount(openTableCount int) int {
	return min(max(openTableCount/MinOpenTableCount, 1), maxStreamsPerSource)
}

// getStreamCount returns the number of streams per source, which is at least 1.
func (o *Options) getStreamCount(sourceCount int) int {
	countWithinMemory := int(o.MemoryBytes/100*streamMemoryPercent/streamMemoryBytes) / max(sourceCount, 1)
	return min(int(o.SnapshotBytesPerSecond/streamBytesPerSecond)+1, getMaxStreamCount(o.OpenTableCount), max(countWithinMemory, 1))
}

// GetSnapshotFileCount returns the number of descriptors that receiving a snapshot needs. The first stream
// of each source is not included, nor are its files: the store flushes nothing meanwhile.
func GetSnapshotFileCount(openTableCount, sourceCount int) int {
	return stagedFileCount + (2+sizeClassCount)*sourceCount*(getMaxStreamCount(openTableCount)-1)
}

// GetSnapshotProgress returns zeros unless a snapshot is being received or awaits installation.
func (s *Store) GetSnapshotProgress() (progress SnapshotProgress) {
	if transfer := s.transfer.Load(); transfer != nil {
		progress.TotalBytes, progress.MissingBytes = transfer.manifest.getTotalBytes(), transfer.missingBytes.Load()
		progress.CopiedBytes = min(transfer.copiedBytes.Load(), progress.TotalBytes)
	}
	return progress
}

// ReceiveSnapshot copies the state of a group beside this store and returns the copy's applied slot.
// All sources that can cut at the result of chooseCutSlot serve parts of it; if none can, the first
// that answers serves its current state. After an error or a restart, another call resumes the copy.
// A copy that does not fit ends with ErrDiscardRequired or ErrInsufficientSpace.
func (s *Store) ReceiveSnapshot(ctx context.Context, sources []SnapshotSource, chooseCutSlot func() state.Slot) (state.Slot, error) {
	s.receiveMutex.Lock()
	defer s.receiveMutex.Unlock()
	if transfer := s.transfer.Load(); transfer != nil {
		err := s.copySnapshot(ctx, transfer, sources)
		if err == nil || ctx.Err() != nil || transfer.shouldResume(time.Now(), s.options.SnapshotBytesPerSecond) {
			return transfer.manifest.AppliedSlot, err
		}
		// After a lack of space, a new snapshot is smaller if keys have been deleted.
		if !errors.Is(err, ErrInsufficientSpace) && !errors.Is(err, ErrDiscardRequired) {
			s.options.Logger.Warn("no peer serves the partly copied snapshot; requesting a new one", "error", err)
		}
	}
	// Sources that cut later than the first join the copy when they are ready.
	var cuts sync.WaitGroup
	defer cuts.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	manifest, err := s.createSnapshot(ctx, sources, chooseCutSlot, &cuts)
	if err == nil {
		err = manifest.validateRanges()
	}
	if err == nil {
		err = s.removeIncoming()
	}
	if err != nil {
		return 0, err
	}
	manifest.Complete = false
	s.startTransfer(manifest, false)
	if err = s.copySnapshot(ctx, s.transfer.Load(), sources); err != nil && len(sources) > 1 {
		// The first source may have failed before any other was ready.
		cuts.Wait()
		err = s.copySnapshot(ctx, s.transfer.Load(), sources)
	}
	return manifest.AppliedSlot, err
}

func (source SnapshotSource) requestManifest(ctx context.Context, cutSlot state.Slot) (manifest snapshotManifest, err error) {
	err = source.UseStream(ctx, func(stream io.ReadWriter) error {
		response, err := exchangeMessages(stream, snapshotRequest{Kind: createRequest, CutSlot: cutSlot})
		manifest = response.Manifest
		return err
	})
	return manifest, source.describeError(err)
}

func (source SnapshotSource) describeError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("peer %s: %w", source.Name, err)
}

func (s *Store) createSnapshot(ctx context.Context, sources []SnapshotSource, chooseCutSlot func() state.Slot, cuts *sync.WaitGroup) (snapshotManifest, error) {
	if len(sources) > 1 {
		manifest, err := requestCommonCut(ctx, sources, chooseCutSlot(), cuts)
		if err == nil || ctx.Err() != nil {
			return manifest, err
		}
		s.options.Logger.Warn("no peer can cut its state at a common slot; copying from one peer", "error", err)
	}
	failures := []error{errors.New("no peer created a snapshot")}
	for _, source := range sources {
		manifest, err := source.requestManifest(ctx, 0)
		if err == nil {
			return manifest, nil
		}
		failures = append(failures, err)
	}
	return snapshotManifest{}, errors.Join(failures...)
}

// requestCommonCut returns the first manifest that a source sends, and leaves the other requests running in cuts.
func requestCommonCut(ctx context.Context, sources []SnapshotSource, cutSlot state.Slot, cuts *sync.WaitGroup) (snapshotManifest, error) {
	manifests, errs := make(chan snapshotManifest, len(sources)), make(chan error, len(sources))
	for _, source := range sources {
		cuts.Go(func() {
			if manifest, err := source.requestManifest(ctx, cutSlot); err != nil {
				errs <- err
			} else {
				manifests <- manifest
			}
		})
	}
	var failures []error
	for timeout := time.After(cutTimeout); len(failures) < len(sources); {
		select {
		case manifest := <-manifests:
			return manifest, nil
		case err := <-errs:
			failures = append(failures, err)
		case <-timeout:
			return snapshotManifest{}, errors.Join(append(failures, fmt.Errorf("no cut within %v", cutTimeout))...)
		}
	}
	return snapshotManifest{}, errors.Join(failures...)
}

// copySnapshot completes the incoming directory. It reports every canceled write there as a lack of space.
func (s *Store) copySnapshot(ctx context.Context, transfer *snapshotTransfer, sources []SnapshotSource) error {
	if transfer.isComplete {
		return nil
	}
	err := s.copyMissingParts(ctx, transfer, sources)
	if transfer.isComplete = err == nil; errors.Is(err, errWriteCanceled) {
		return s.checkSnapshotSpace(transfer, true)
	}
	return err
}

// copyMissingParts writes what the incoming directory lacks: the manifest, the ranges, and then the records from one source.
func (s *Store) copyMissingParts(ctx context.Context, transfer *snapshotTransfer, sources []SnapshotSource) error {
	if err := s.createIncoming(transfer); err != nil {
		return err
	}
	staged, err := s.openStagedStore(transfer)
	if err != nil {
		return err
	}
	tasks, err := staged.listRangeTasks()
	if err == nil && len(tasks) > 0 {
		err = s.checkSnapshotSpace(transfer, false)
	}
	if err == nil {
		err = runCopyTasks(ctx, sources, s.options.getStreamCount(len(sources)), tasks)
	}
	if err == nil {
		err = runCopyTasks(ctx, sources, 1, []copyTask{staged.copyRecords})
	}
	if err := errors.Join(err, staged.database.Close()); err != nil {
		return err
	}
	manifest := transfer.manifest
	manifest.Complete = true
	transfer.copiedBytes.Store(manifest.getTotalBytes())
	return s.writeIncomingManifest(manifest)
}

// copyTask is one exchange, which any source can serve.
type copyTask func(stream io.ReadWriter) error

// copyQueue hands tasks to whichever stream is free, so each source serves as much as its speed allows.
type copyQueue struct {
	tasks  chan copyTask
	finish context.CancelCauseFunc

	mutex          sync.Mutex
	remainingCount int
	failures       []error // By source, since the last completed task.
}

// runCopyTasks fails once every source has failed with no task completed in between, or when the disk is full.
func runCopyTasks(ctx context.Context, sources []SnapshotSource, streamCount int, tasks []copyTask) error {
	if len(tasks) == 0 {
		return nil
	}
	if len(sources) == 0 {
		return errors.New("the snapshot has no source")
	}
	q := &copyQueue{tasks: make(chan copyTask, len(tasks)), remainingCount: len(tasks), failures: make([]error, len(sources))}
	for _, task := range tasks {
		q.tasks <- task
	}
	ctx, q.finish = context.WithCancelCause(ctx)
	defer q.finish(nil)
	var workers sync.WaitGroup
	for index, source := range sources {
		for range min(streamCount, len(tasks)) {
			workers.Go(func() { q.runWorker(ctx, index, source) })
		}
	}
	workers.Wait()
	if q.remainingCount == 0 {
		return nil
	}
	return context.Cause(ctx)
}

func (q *copyQueue) runWorker(ctx context.Context, index int, source SnapshotSource) {
	for delay := minSourceRetryDelay; ; delay = min(2*delay, maxSourceRetryDelay) {
		var task copyTask
		select {
		case task = <-q.tasks:
		case <-ctx.Done():
			return
		}
		// The stream is closed when no task waits, because the source times out an idle one.
		err := source.UseStream(ctx, func(stream io.ReadWriter) error {
			for task != nil {
				if err := task(stream); err != nil {
					return err
				}
				q.recordOutcome(index, nil)
				select {
				case task = <-q.tasks:
				default:
					task = nil
				}
				delay = minSourceRetryDelay
			}
			return nil
		})
		if task == nil {
			continue
		}
		q.tasks <- task
		q.recordOutcome(index, source.describeError(err))
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return
		}
	}
}

func (q *copyQueue) recordOutcome(index int, err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.failures[index] = err; err == nil {
		clear(q.failures)
		if q.remainingCount--; q.remainingCount == 0 {
			q.finish(nil)
		}
	} else if !slices.Contains(q.failures, nil) || errors.Is(err, errWriteCanceled) {
		q.finish(errors.Join(q.failures...))
	}
}
