package snapshot

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/pacing"
	"github.com/forestamp/forestamp/internal/server/storage/records"
	"github.com/forestamp/forestamp/internal/server/storage/rows"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/state"
)

const (
	// cutTimeout ends the wait for a common cut, which a group without a quorum never reaches.
	cutTimeout = 10 * time.Second
	// StreamBytesPerSecond is what one stream is expected to carry: a TCP window of
	// 4 MiB in 190 ms, less the pauses between ranges. It sets the number of streams.
	StreamBytesPerSecond = 12 << 20
	maxStreamsPerSource  = 32
	// streamMemoryBytes is the heap of one stream: a frame, its decoded chunk, and the buffers of the writers.
	// All streams together may take streamMemoryPercent of MemoryBytes.
	streamMemoryBytes   = 5 << 20
	streamMemoryPercent = 25
)

// Source is a peer of the same group.
type Source struct {
	Name string
	// UseStream passes use a new stream to the peer's Sender, and closes it afterwards or when ctx ends.
	UseStream func(ctx context.Context, use func(io.ReadWriter) error) error
}

// Progress describes a transfer, by the sources' estimate of the size on disk.
type Progress struct {
	CopiedBytes, TotalBytes int64
	// MissingBytes is the disk space without which the transfer cannot continue, as of its last attempt.
	MissingBytes int64
	// IsUnverified is set once the copy has rows that no second peer has confirmed.
	IsUnverified bool
	// Refusal describes the difference for which the last attempt ended with ErrDisputed.
	Refusal string
}

// ErrDiscardRequired is the error of a copy that fits only in the space of the store.
var ErrDiscardRequired = errors.New("the snapshot needs the disk space of the outdated store")

// Options configures a Receiver.
type Options struct {
	// BytesPerSecond is the expected rate of each source, and MemoryBytes the budget of the whole store.
	BytesPerSecond, MemoryBytes int64
	// MaxStreamCount bounds the streams per source by the limit on open files.
	MaxStreamCount  int
	BlockCacheBytes int
	Sizes           Sizes
	Rows            rows.Options
	Records         records.Options
	// CheckSpace returns nil if remainingBytes fit the disk. Otherwise it returns ErrDiscardRequired, or what is missing and
	// disk.ErrInsufficientSpace. isExhausted states that a write has found no space.
	CheckSpace func(remainingBytes int64, isExhausted bool) (missingBytes int64, _ error)
	GetTime    func() time.Time
	// CreateRowMark returns the mark of a new copy.
	CreateRowMark func() schema.RowMark
}

// getStreamCount returns the number of streams per source, which is at least 1.
func (o *Options) getStreamCount(sourceCount int) int {
	countWithinMemory := int(o.MemoryBytes/100*streamMemoryPercent/streamMemoryBytes) / max(sourceCount, 1)
	return min(int(o.BytesPerSecond/StreamBytesPerSecond)+1, o.MaxStreamCount, maxStreamsPerSource, max(countWithinMemory, 1))
}

// GetFileCount returns the number of descriptors that receiving a snapshot needs. A stream has a connection for rows, one
// for hashes, a table and row files. The first of each source is not included: a store that receives flushes and serves nothing.
func GetFileCount(maxStreamCount, sourceCount int) int {
	return stagedFileCount + (3+rows.SizeClassCount)*sourceCount*(min(maxStreamCount, maxStreamsPerSource)-1)
}

// Receiver copies a snapshot into the incoming directory. Only the methods that get a value, and
// ReportProgress, may run concurrently with another method.
type Receiver struct {
	disk      *disk.FS
	directory string // The data directory.
	options   Options
	flow      *pacing.Flow // Of the writes of all streams. The sources enforce the upper bound.
	// transfer describes the last snapshot that was requested, until it is committed or removed.
	transfer      atomic.Pointer[snapshotTransfer]
	refusal       atomic.Pointer[string] // See Progress.Refusal.
	isLinkFailing atomic.Bool            // The last range that has ended did so with an error.
	mismatchCount atomic.Int64
}

// NewReceiver touches no file. The caller calls RecoverIncoming first.
func NewReceiver(fileSystem *disk.FS, directory string, options Options) *Receiver {
	flow := fileSystem.Pacer.NewFlow(pacing.Bounds{Min: float64(options.BytesPerSecond), Max: pacing.Unlimited})
	return &Receiver{disk: fileSystem, directory: directory, options: options, flow: flow}
}

// GetSlot returns the applied slot of the copy, if there is one.
func (r *Receiver) GetSlot() (slot state.Slot, exists bool) {
	if transfer := r.transfer.Load(); transfer != nil {
		return transfer.manifest.AppliedSlot, true
	}
	return 0, false
}

// GetMismatchCount returns how often a comparison has contradicted further peers.
func (r *Receiver) GetMismatchCount() int64 { return r.mismatchCount.Load() }

// GetProgress returns zeros unless a snapshot is being received or awaits installation.
func (r *Receiver) GetProgress() (progress Progress) {
	if transfer := r.transfer.Load(); transfer != nil {
		progress.TotalBytes, progress.MissingBytes = transfer.manifest.getTotalBytes(), transfer.missingBytes.Load()
		progress.CopiedBytes = min(transfer.copiedBytes.Load(), progress.TotalBytes)
		progress.IsUnverified = transfer.isUnverified.Load()
	}
	if refusal := r.refusal.Load(); refusal != nil {
		progress.Refusal = *refusal
	}
	return progress
}

// ReportProgress renews the lease of this replica, which is at durableSlot, at the peer on the other end of stream.
func (r *Receiver) ReportProgress(stream io.ReadWriter, durableSlot state.Slot, isCaughtUp bool) error {
	report := progressReport{DurableSlot: durableSlot, CaughtUp: isCaughtUp}
	if transfer := r.transfer.Load(); transfer != nil {
		report.SnapshotID, report.SnapshotSlot = transfer.manifest.ID, transfer.manifest.AppliedSlot
		report.ReceivedBytes = transfer.receivedBytes.Load()
	}
	_, err := exchangeMessages(stream, snapshotRequest{Kind: progressRequest, Progress: report})
	return err
}

// snapshotTransfer is the receiver's state of one snapshot, kept across calls of ReceiveCopy.
type snapshotTransfer struct {
	manifest      Manifest
	startedAt     time.Time
	receivedBytes atomic.Int64
	copiedBytes   atomic.Int64
	missingBytes  atomic.Int64
	progressAt    atomic.Pointer[time.Time]
	isUnverified  atomic.Bool // It overrides manifest.IsVerified.
	// isRefused is set with ErrDisputed. The peers will never agree on this cut.
	isRefused bool
	// hasDirectory is set once the incoming directory holds the manifest.
	hasDirectory bool
	// hasAllRanges is set once this process has copied every range. Asking for their empty remainders again would count as progress.
	hasAllRanges bool
	// isComplete is set once this process has found every range. A copy may lose files between two processes.
	isComplete bool
}

func (t *snapshotTransfer) recordProgress(byteCount int, now time.Time) {
	t.receivedBytes.Add(int64(byteCount))
	t.progressAt.Store(&now)
}

// shouldResume reports whether the sources, which may return, have been unavailable for less
// time than copying again would take. A link may be far slower than bytesPerSecond.
func (t *snapshotTransfer) shouldResume(now time.Time, bytesPerSecond int64) bool {
	progressAt := *t.progressAt.Load()
	copyTime := time.Duration(float64(t.copiedBytes.Load()) / float64(bytesPerSecond) * float64(time.Second))
	if copyTime < MinSourceRetryDelay { // Any retry would take longer.
		copyTime = 0
	}
	return now.Sub(progressAt) < min(max(copyTime, progressAt.Sub(t.startedAt)), LeaseTimeout)
}

// ReceiveCopy copies the state of a group beside this store and returns the copy's applied slot.
// All sources that can cut at the result of chooseCutSlot serve parts of it; if none can, the first
// that answers serves its current state. After an error or a restart, another call resumes the copy.
// A copy that does not fit ends with ErrDiscardRequired or disk.ErrInsufficientSpace, and one of peers that differ with ErrDisputed.
func (r *Receiver) ReceiveCopy(ctx context.Context, sources []Source, chooseCutSlot func() state.Slot) (state.Slot, error) {
	if transfer := r.transfer.Load(); transfer != nil && !transfer.isRefused {
		err := r.copySnapshot(ctx, transfer, sources)
		if err == nil || ctx.Err() != nil || transfer.isRefused || transfer.shouldResume(r.options.GetTime(), r.options.BytesPerSecond) {
			return transfer.manifest.AppliedSlot, err
		}
		// After a lack of space, a new snapshot is smaller if keys have been deleted.
		if !errors.Is(err, disk.ErrInsufficientSpace) && !errors.Is(err, ErrDiscardRequired) {
			r.disk.Logger.Warn("no peer serves the partly copied snapshot; requesting a new one", "error", err)
		}
	}
	// Sources that cut later than the first join the copy when they are ready.
	var cuts sync.WaitGroup
	defer cuts.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	manifest, err := r.createSnapshot(ctx, sources, chooseCutSlot, &cuts)
	if err == nil {
		err = manifest.validateRanges()
	}
	if err == nil {
		err = r.RemoveIncoming()
	}
	if err != nil {
		return 0, err
	}
	manifest.Complete, manifest.IsVerified, manifest.RowMark = false, true, r.options.CreateRowMark()
	r.startTransfer(manifest, false)
	if err = r.copySnapshot(ctx, r.transfer.Load(), sources); err != nil && len(sources) > 1 && !errors.Is(err, ErrDisputed) {
		// The first source may have failed before any other was ready.
		cuts.Wait()
		err = r.copySnapshot(ctx, r.transfer.Load(), sources)
	}
	return manifest.AppliedSlot, err
}

func (source Source) RequestManifest(ctx context.Context, cutSlot state.Slot) (manifest Manifest, err error) {
	err = source.UseStream(ctx, func(stream io.ReadWriter) error {
		response, err := exchangeMessages(stream, snapshotRequest{Kind: createRequest, CutSlot: cutSlot})
		manifest = response.Manifest
		return err
	})
	return manifest, source.describeError(err)
}

func (source Source) describeError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("peer %s: %w", source.Name, err)
}

func (r *Receiver) createSnapshot(ctx context.Context, sources []Source, chooseCutSlot func() state.Slot, cuts *sync.WaitGroup) (Manifest, error) {
	if len(sources) > 1 {
		manifest, err := requestCommonCut(ctx, sources, chooseCutSlot(), cuts)
		if err == nil || ctx.Err() != nil {
			return manifest, err
		}
		r.disk.Logger.Warn("no peer can cut its state at a common slot; copying from one peer", "error", err)
	}
	failures := []error{errors.New("no peer created a snapshot")}
	for _, source := range sources {
		manifest, err := source.RequestManifest(ctx, 0)
		if err == nil {
			return manifest, nil
		}
		failures = append(failures, err)
	}
	return Manifest{}, errors.Join(failures...)
}

// requestCommonCut returns the first manifest that a source sends, and leaves the other requests running in cuts.
func requestCommonCut(ctx context.Context, sources []Source, cutSlot state.Slot, cuts *sync.WaitGroup) (Manifest, error) {
	manifests, errs := make(chan Manifest, len(sources)), make(chan error, len(sources))
	for _, source := range sources {
		cuts.Go(func() {
			if manifest, err := source.RequestManifest(ctx, cutSlot); err != nil {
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
			return Manifest{}, errors.Join(append(failures, fmt.Errorf("no cut within %v", cutTimeout))...)
		}
	}
	return Manifest{}, errors.Join(failures...)
}

// copySnapshot completes the incoming directory. It reports every canceled write there as a lack of space.
func (r *Receiver) copySnapshot(ctx context.Context, transfer *snapshotTransfer, sources []Source) error {
	if transfer.isComplete {
		return nil
	}
	err := r.copyMissingParts(ctx, transfer, sources)
	if transfer.isComplete = err == nil; errors.Is(err, disk.ErrWriteCanceled) {
		return r.checkSpace(transfer, true)
	}
	return err
}

// copyMissingParts writes what the incoming directory lacks: the manifest, the ranges, and then the records from one source.
func (r *Receiver) copyMissingParts(ctx context.Context, transfer *snapshotTransfer, sources []Source) error {
	if err := r.createIncoming(transfer); err != nil {
		return err
	}
	v, err := r.newVerifier(transfer, sources)
	if err != nil {
		return r.disk.RecordFailure(err)
	}
	staged, err := r.openStagedStore(transfer)
	if err != nil {
		return err
	}
	tasks, err := staged.listRangeTasks(v)
	if err == nil && len(tasks) > 0 {
		err = r.checkSpace(transfer, false)
	}
	if err == nil && !transfer.hasAllRanges {
		err = runCopyTasks(ctx, sources, r.options.getStreamCount(len(sources)), tasks)
		transfer.hasAllRanges = err == nil
	}
	if err == nil {
		err = runCopyTasks(ctx, sources, 1, []copyTask{staged.copyRecords})
	}
	if err := errors.Join(err, staged.closeFiles()); err != nil {
		return err
	}
	manifest := transfer.manifest
	manifest.Complete, manifest.IsVerified = true, !transfer.isUnverified.Load()
	transfer.copiedBytes.Store(manifest.getTotalBytes())
	return r.writeIncomingManifest(manifest)
}
