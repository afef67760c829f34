package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"

	"golang.org/x/time/rate"

	"github.com/forestamp/forestamp/internal/state"
)

// CutFunc returns a View of this replica as of a future slot.
type CutFunc func(ctx context.Context, slot state.Slot) (*View, error)

// snapshotSender answers the requests of one stream.
type snapshotSender struct {
	ctx        context.Context
	store      *Store
	engine     *engine
	peer       int
	stream     io.ReadWriter
	compressor compressor
	frame      []byte
}

// ServeSnapshot answers the ReceiveSnapshot, ReportProgress or SkipSlots of peer on the other end of stream,
// until that closes it. The store holds one snapshot per peer. To interrupt a blocked transfer, close the stream.
func (s *Store) ServeSnapshot(ctx context.Context, peer int, stream io.ReadWriter, cutState CutFunc) error {
	sender := &snapshotSender{ctx: ctx, store: s, engine: s.engine.Load(), peer: peer, stream: stream}
	for {
		var request snapshotRequest
		err := readMessage(stream, &request)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			err = sender.serveRequest(request, cutState)
		}
		if err != nil {
			return fmt.Errorf("serve snapshot request %q: %w", request.Kind, err)
		}
	}
}

func (w *snapshotSender) serveRequest(request snapshotRequest, cutState CutFunc) error {
	var response snapshotResponse
	var export *snapshotExport
	var err error
	switch request.Kind {
	case createRequest:
		response.Manifest, err = w.createExport(request.CutSlot, cutState)
	case progressRequest:
		err = w.updateLease(func(lease *peerLease) { lease.applyReport(request.Progress, w.engine.records.getCompactedSlot()) })
	case boundsRequest:
		response.Metadata, err = w.store.getAppliedMetadata()
	case sizeRequest:
		var manifest snapshotManifest
		if response.Metadata, err = w.store.getAppliedMetadata(); err == nil {
			err = w.measureSnapshot(&manifest, &response.Metadata)
		}
		response.SnapshotBytes = manifest.getTotalBytes()
	case rowsRequest, recordsRequest:
		if export, err = w.engine.leases.useExport(w.peer, request.ID); err == nil {
			response.Metadata = export.view.job.metadata
			response.Metadata.CompactedSlot, response.Metadata.RecordExtents = export.neededAfter, nil
		}
	default:
		err = errors.New("unknown request kind")
	}
	if err != nil {
		return writeMessage(w.stream, snapshotResponse{Error: err.Error()})
	}
	if err := writeMessage(w.stream, response); err != nil || export == nil {
		return err
	}
	if request.Kind == rowsRequest {
		return w.sendRows(export, request.Range)
	}
	if err := w.sendRecords(export); err != nil {
		return err
	}
	return w.sendRows(export, getDeferredRange(response.Metadata.getDeletedDeferredSlot()))
}

func getDeferredRange(after state.Slot) keyRange {
	return keyRange{getDeferredBound(after), getDeferredBound(math.MaxUint64)}
}

func (w *snapshotSender) updateLease(update func(lease *peerLease)) error {
	return w.store.useSameEngine(w.engine, func() error {
		w.engine.leases.updateLease(w.peer, update)
		return nil
	})
}

func (w *snapshotSender) createExport(cutSlot state.Slot, cutState CutFunc) (manifest snapshotManifest, err error) {
	// The slot from which the snapshot needs records is known only after the cut.
	export := &snapshotExport{id: uint64(cutSlot)}
	if err := w.updateLease(func(lease *peerLease) { lease.pinRecords(0); lease.requested = export }); err != nil {
		return manifest, err
	}
	if cutSlot != 0 {
		export.view, err = cutState(w.ctx, cutSlot)
	} else {
		export.id = rand.Uint64() | 1<<63
		export.view, err = w.store.cutAppliedState()
	}
	if err != nil {
		return manifest, err
	}
	cut := &export.view.job.metadata
	manifest = snapshotManifest{ID: export.id, AppliedSlot: cut.AppliedSlot}
	if err = export.view.WaitForFlush(w.ctx); err == nil {
		err = w.measureSnapshot(&manifest, cut)
	}
	export.neededAfter = cut.getSnapshotRecordsBound()
	isAdopted := false
	if err == nil {
		err = w.updateLease(func(lease *peerLease) {
			// A cut that the peer has given up on must not replace the snapshot that it asked for next.
			if isAdopted = lease.requested == export; isAdopted {
				lease.replaceExport(export)
				lease.pinRecords(export.neededAfter)
			}
		})
	}
	if !isAdopted {
		export.view.Close()
		return manifest, cmp.Or(err, errors.New("a later request has replaced this one"))
	}
	w.store.options.Logger.Info("serving snapshot", "peer_id", w.peer, "slot", manifest.AppliedSlot, "range_count", len(manifest.Ranges))
	return manifest, nil
}

// getSnapshotRecordsBound returns the slot above which a snapshot includes the records.
func (m *metadata) getSnapshotRecordsBound() state.Slot {
	return min(max(m.RecordsNeededAfter, m.CompactedSlot), m.AppliedSlot)
}

// measureSnapshot sets the Ranges and RecordBytes of manifest, for a snapshot with the metadata cut.
func (w *snapshotSender) measureSnapshot(manifest *snapshotManifest, cut *metadata) error {
	return w.store.useSameEngine(w.engine, func() (err error) {
		e, neededAfter := w.engine, cut.getSnapshotRecordsBound()
		liveBytes, _ := sumUsage(e.rows.listUsage())
		manifest.Ranges, err = e.splitKeys(liveBytes, getSnapshotRangeBytes)
		recordBytes, recordErr := e.records.measureRecordsAfter(neededAfter)
		deferredKeys := getDeferredRange(min(neededAfter, cut.RecordsNeededAfter))
		deferredBytes, deferredErr := e.database.EstimateDiskUsage(deferredKeys.Start, deferredKeys.End)
		manifest.RecordBytes = recordBytes + int64(deferredBytes)
		return cmp.Or(err, recordErr, deferredErr)
	})
}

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

func (w *snapshotSender) sendRows(export *snapshotExport, keys keyRange) (err error) {
	if !keys.containsKey(keys.Start) {
		return fmt.Errorf("key range [%q, %q) is empty", keys.Start, keys.End)
	}
	var chunk []byte
	for keys.Start != nil {
		if chunk, keys.Start, err = export.view.readChunk(chunk[:0], keys, snapshotChunkBytes); err != nil {
			return err
		}
		if err := w.sendChunk(export, chunk); err != nil {
			return err
		}
	}
	return w.endChunks()
}

func (w *snapshotSender) sendRecords(export *snapshotExport) error {
	var chunk []byte
	for after := export.neededAfter; after < export.view.GetSlot(); {
		read := state.RecordRead{After: after, Through: export.view.GetSlot(), MaxBytes: snapshotChunkBytes}
		if err := w.store.useSameEngine(w.engine, func() error { return w.store.disk.recordFailure(w.engine.records.readRecords(&read)) }); err != nil {
			return err
		}
		if read.Compacted {
			return fmt.Errorf("the records after slot %d are deleted", after)
		}
		chunk, after = chunk[:0], read.Through
		for _, record := range read.Records {
			chunk = appendSlotRecord(chunk, record)
		}
		if err := w.sendChunk(export, chunk); err != nil {
			return err
		}
	}
	return w.endChunks()
}

// sendChunk paces by the uncompressed size, which the source's CPU time and reads follow. It writes
// in pieces, so that the stream is not idle while a large chunk waits for a low rate.
func (w *snapshotSender) sendChunk(export *snapshotExport, chunk []byte) error {
	const pacedBytes = 128 << 10
	if len(chunk) == 0 {
		return nil
	}
	if _, err := w.engine.leases.useExport(w.peer, export.id); err != nil {
		return err
	}
	w.frame = finishFrame(w.compressor.appendBlock(startFrame(w.frame), chunk), 0)
	for piece := range slices.Chunk(w.frame, max(len(w.frame)*pacedBytes/len(chunk), 1)) {
		if err := waitForBytes(w.ctx, w.store.snapshotLimiter, len(piece)*len(chunk)/len(w.frame)); err != nil {
			return err
		}
		if _, err := w.stream.Write(piece); err != nil {
			return err
		}
	}
	return nil
}

func (w *snapshotSender) endChunks() error {
	_, err := w.stream.Write(encodeFrame(nil))
	return err
}

// waitForBytes is limiter.WaitN for counts that may exceed the burst.
func waitForBytes(ctx context.Context, limiter *rate.Limiter, byteCount int) error {
	for ; byteCount > 0; byteCount -= limiter.Burst() {
		if err := limiter.WaitN(ctx, min(byteCount, limiter.Burst())); err != nil {
			return err
		}
	}
	return nil
}
