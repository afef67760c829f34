package storage

import (
	"cmp"
	"context"
	"io"

	"github.com/forestamp/forestamp/internal/server/storage/pacing"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/server/storage/snapshot"
	"github.com/forestamp/forestamp/internal/server/storage/space"
	"github.com/forestamp/forestamp/internal/state"
)

// CutFunc returns a View of this replica as of a future slot.
type CutFunc func(ctx context.Context, slot state.Slot) (*View, error)

// cutAppliedState returns a View as of the last batch.
func (s *Store) cutAppliedState() (view *View, err error) {
	err = s.useEngine(func(e *engine) error {
		e.applyMutex.Lock()
		defer e.applyMutex.Unlock()
		view = &View{store: s, engine: e, job: e.sealJob()}
		view.job.view = view
		return nil
	})
	return view, err
}

// ServeSnapshot answers the ReceiveSnapshot, ReportProgress or SkipSlots of peer on the other end of stream,
// until that closes it. The store holds one snapshot per peer. To interrupt a blocked transfer, close the stream.
func (s *Store) ServeSnapshot(ctx context.Context, peer int, stream io.ReadWriter, cutState CutFunc) error {
	if isConfirmed, err := s.CheckIsConfirmed(); !isConfirmed {
		return cmp.Or(err, errStoreUnconfirmed)
	}
	e := s.engine.Load()
	sender := snapshot.Sender{
		Store: exportedEngine{s, e, cutState}, Leases: e.leases, Flow: s.snapshotFlow, HashFlow: s.hashFlow,
		ChunkBytes: s.options.snapshotSizes.ChunkBytes, OmitsCompression: s.options.EncryptsSnapshots, Logger: s.options.Logger, Peer: peer, Stream: stream,
	}
	return sender.Serve(ctx)
}

// exportedEngine implements snapshot.Store.
type exportedEngine struct {
	store    *Store
	engine   *engine
	cutState CutFunc
}

func (x exportedEngine) UseOpen(operation func() error) error {
	return x.store.useSameEngine(x.engine, operation)
}
func (x exportedEngine) GetAppliedMetadata() (schema.Metadata, error) {
	return x.store.getAppliedMetadata()
}
func (x exportedEngine) GetCompactedSlot() state.Slot { return x.engine.records.GetCompactedSlot() }

func (x exportedEngine) CutState(ctx context.Context, slot state.Slot) (_ snapshot.Cut, err error) {
	var view *View
	if slot == 0 {
		view, err = x.store.cutAppliedState()
	} else {
		view, err = x.cutState(ctx, slot)
	}
	if err == nil {
		view.isSnapshot.Store(true)
	}
	return exportedView{view}, err
}

func (x exportedEngine) MeasureSnapshot(manifest *snapshot.Manifest, cut *schema.Metadata) error {
	return x.UseOpen(func() (err error) {
		e, neededAfter := x.engine, cut.GetSnapshotRecordsBound()
		manifest.Ranges, err = e.database.SplitKeys(e.keys.ShardCount, e.rows.GetTotals().LiveBytes, e.options.snapshotSizes.GetRangeBytes)
		recordBytes, recordErr := e.records.MeasureRecordsAfter(neededAfter)
		deferredKeys := schema.GetDeferredRange(min(neededAfter, cut.RecordsNeededAfter))
		deferredBytes, deferredErr := e.database.EstimateDiskUsage(deferredKeys.Start, deferredKeys.End)
		manifest.RecordBytes = recordBytes + int64(deferredBytes)
		return cmp.Or(err, recordErr, deferredErr)
	})
}

func (x exportedEngine) ReadRecords(read *state.RecordRead) error {
	return x.UseOpen(func() error { return x.store.disk.RecordFailure(x.engine.records.ReadRecords(read)) })
}

// exportedView implements snapshot.Cut.
type exportedView struct{ *View }

func (v exportedView) GetMetadata() schema.Metadata { return v.job.metadata }
func (v exportedView) ReleaseState()                { v.releaseState() }

// IsReleaseRequired also holds once a nearly full disk has lost records of the snapshot, which no peer can then complete from this store.
func (v exportedView) IsReleaseRequired() bool {
	lacksRecords := v.job.metadata.GetSnapshotRecordsBound() < min(v.engine.records.GetCompactedSlot(), v.GetSlot())
	return lacksRecords || v.View.IsReleaseRequired()
}

func (v exportedView) ReadChunk(chunk []byte, keys schema.KeyRange, maxBytes int) (_, nextKey []byte, _ error) {
	bounds := v.engine.getSnapshotBounds()
	v.store.snapshotFlow.SetBounds(bounds)
	v.store.hashFlow.SetBounds(bounds)
	return v.readChunk(chunk, keys, maxBytes)
}

// getSnapshotBounds returns the rates at which snapshots are served. Until a copy ends, the disk must hold every new row and
// record, and a disk is congested when those are many. A copy therefore yields only while the free space exceeds the live rows.
func (e *engine) getSnapshotBounds() pacing.Bounds {
	bounds := pacing.GetBounds(float64(e.options.SnapshotBytesPerSecond))
	if e.disk.MeasureSpace(e.directory).GetBytesAboveFloor(space.NewData) < e.rows.GetTotals().LiveBytes {
		bounds.Min = bounds.Max
	}
	return bounds
}
