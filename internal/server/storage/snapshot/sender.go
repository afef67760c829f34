package snapshot

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/forestamp/forestamp/internal/server/storage/frame"
	"github.com/forestamp/forestamp/internal/server/storage/pacing"
	"github.com/forestamp/forestamp/internal/server/storage/records"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/state"
)

// Cut is the immutable state of a store as of one slot.
type Cut interface {
	GetSlot() state.Slot
	GetMetadata() schema.Metadata
	// WaitForFlush must precede ReadChunk.
	WaitForFlush(ctx context.Context) error
	// ReadChunk appends the first rows in keys to chunk, as length-prefixed Pebble keys and inline values,
	// until it holds maxBytes. It skips expired results, which replicas delete at different times. It returns the first key that it omits, or nil.
	ReadChunk(chunk []byte, keys schema.KeyRange, maxBytes int) (_, nextKey []byte, _ error)
	// IsReleaseRequired reports whether a write needs the disk space that the cut holds, or its records are deleted.
	IsReleaseRequired() bool
	Close()
	// ReleaseState is Close for a caller that keeps the store open.
	ReleaseState()
}

// Store is a store that serves snapshots. Its methods fail once it is closed, discarded or replaced.
type Store interface {
	// UseOpen keeps the store open while operation runs.
	UseOpen(operation func() error) error
	// CutState cuts at a future slot, or at the applied slot if slot is 0.
	CutState(ctx context.Context, slot state.Slot) (Cut, error)
	GetAppliedMetadata() (schema.Metadata, error)
	GetCompactedSlot() state.Slot
	// MeasureSnapshot sets the Ranges and RecordBytes of manifest, for a snapshot with the metadata cut.
	MeasureSnapshot(manifest *Manifest, cut *schema.Metadata) error
	ReadRecords(read *state.RecordRead) error
}

// Sender answers the requests of one stream.
type Sender struct {
	Store  Store
	Leases *Leases
	// Flow paces the chunks of all streams, and HashFlow those that are only hashed.
	Flow, HashFlow *pacing.Flow
	ChunkBytes     int
	// OmitsCompression keeps the size of a chunk from showing whether its rows hold the same bytes.
	OmitsCompression bool
	Logger           *slog.Logger
	Peer             int
	Stream           io.ReadWriter

	ctx        context.Context
	compressor frame.Compressor
	frame      []byte
}

// Serve answers requests until the peer closes the stream.
func (w *Sender) Serve(ctx context.Context) error {
	for w.ctx = ctx; ; {
		var request snapshotRequest
		err := readMessage(w.Stream, &request)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			err = w.serveRequest(request)
		}
		if err != nil {
			return fmt.Errorf("serve snapshot request %q: %w", request.Kind, err)
		}
	}
}

func (w *Sender) updateLease(update func(lease *peerLease)) error {
	return w.Store.UseOpen(func() error {
		w.Leases.updateLease(w.Peer, update)
		return nil
	})
}

func (w *Sender) serveRequest(request snapshotRequest) error {
	var response snapshotResponse
	var export *snapshotExport
	var err error
	switch request.Kind {
	case createRequest:
		response.Manifest, err = w.createExport(request.CutSlot)
	case progressRequest:
		err = w.updateLease(func(lease *peerLease) { lease.applyReport(request.Progress, w.Store.GetCompactedSlot()) })
	case boundsRequest:
		response.Metadata, err = w.Store.GetAppliedMetadata()
	case sizeRequest:
		var manifest Manifest
		if response.Metadata, err = w.Store.GetAppliedMetadata(); err == nil {
			err = w.Store.MeasureSnapshot(&manifest, &response.Metadata)
		}
		response.SnapshotBytes = manifest.getTotalBytes()
	case rowsRequest, hashRequest, recordsRequest:
		if export, err = w.Leases.useExport(w.Peer, request.ID); err == nil {
			response.Metadata = export.view.GetMetadata()
			response.Metadata.CompactedSlot, response.Metadata.RecordExtents = export.neededAfter, nil
		}
	default:
		err = errors.New("unknown request kind")
	}
	if err != nil {
		return writeMessage(w.Stream, snapshotResponse{Error: err.Error()})
	}
	if err := writeMessage(w.Stream, response); err != nil || export == nil {
		return err
	}
	switch request.Kind {
	case rowsRequest:
		return w.sendRows(export, request.Range)
	case hashRequest:
		return w.sendHashes(export, request.Range, request.MaxBytes)
	}
	if err := w.sendRecords(export); err != nil {
		return err
	}
	return w.sendRows(export, schema.GetDeferredRange(response.Metadata.GetDeletedDeferredSlot()))
}

func (w *Sender) createExport(cutSlot state.Slot) (manifest Manifest, err error) {
	export := &snapshotExport{id: uint64(cutSlot)}
	if err := w.updateLease(func(lease *peerLease) { lease.requested, lease.requestExpiresAt = export, lease.getExpiryTime() }); err != nil {
		return manifest, err
	}
	defer w.Leases.updateLease(w.Peer, func(lease *peerLease) {
		if lease.requested == export {
			lease.requested = nil
		}
	})
	if cutSlot == 0 {
		export.id = rand.Uint64() | 1<<63
	}
	if export.view, err = w.Store.CutState(w.ctx, cutSlot); err != nil {
		return manifest, err
	}
	cut := new(export.view.GetMetadata())
	manifest = Manifest{ID: export.id, AppliedSlot: cut.AppliedSlot}
	if err = export.view.WaitForFlush(w.ctx); err == nil {
		err = w.Store.MeasureSnapshot(&manifest, cut)
	}
	export.neededAfter = cut.GetSnapshotRecordsBound()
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
	w.Logger.Info("serving snapshot", "peer_id", w.Peer, "slot", manifest.AppliedSlot, "range_count", len(manifest.Ranges))
	return manifest, nil
}

func (w *Sender) sendRows(export *snapshotExport, keys schema.KeyRange) error {
	return w.sendSequence(export, keys, math.MaxInt64, func(chunk []byte) ([]byte, error) { return chunk, nil })
}

// sendHashes answers after each chunk, so that the stream is not idle while a large range is read.
func (w *Sender) sendHashes(export *snapshotExport, keys schema.KeyRange, maxBytes int64) error {
	digest := xxhash.New()
	return w.sendSequence(export, keys, maxBytes, func(chunk []byte) ([]byte, error) {
		_, _ = digest.Write(chunk) // It never fails.
		return binary.LittleEndian.AppendUint64(nil, digest.Sum64()), w.HashFlow.WaitForBytes(w.ctx, len(chunk))
	})
}

// sendSequence sends what encode returns for each chunk of the rows in keys, until those have maxBytes. The first may be empty.
func (w *Sender) sendSequence(export *snapshotExport, keys schema.KeyRange, maxBytes int64, encode func(chunk []byte) ([]byte, error)) (err error) {
	if !keys.ContainsKey(keys.Start) {
		return fmt.Errorf("key range [%q, %q) is empty", keys.Start, keys.End)
	}
	var chunk []byte
	for ; keys.Start != nil && maxBytes > 0; maxBytes -= int64(len(chunk)) {
		if chunk, keys.Start, err = export.view.ReadChunk(chunk[:0], keys, w.ChunkBytes); err != nil {
			return err
		}
		encoded, err := encode(chunk)
		if err == nil {
			err = w.sendChunk(export, encoded)
		}
		if err != nil {
			return err
		}
	}
	return w.endChunks()
}

func (w *Sender) sendRecords(export *snapshotExport) error {
	var chunk []byte
	for after := export.neededAfter; after < export.view.GetSlot(); {
		read := state.RecordRead{After: after, Through: export.view.GetSlot(), MaxBytes: w.ChunkBytes}
		if err := w.Store.ReadRecords(&read); err != nil {
			return err
		}
		if read.Compacted {
			return fmt.Errorf("the records after slot %d are deleted", after)
		}
		chunk, after = chunk[:0], read.Through
		for _, record := range read.Records {
			chunk = records.AppendSlotRecord(chunk, record)
		}
		if err := w.sendChunk(export, chunk); err != nil {
			return err
		}
	}
	return w.endChunks()
}

// sendChunk paces by the uncompressed size, which the source's CPU time and reads follow. It writes
// in pieces, so that the stream is not idle while a large chunk waits for a low rate.
func (w *Sender) sendChunk(export *snapshotExport, chunk []byte) error {
	const pacedBytes = 128 << 10
	if len(chunk) == 0 {
		return nil
	}
	if _, err := w.Leases.useExport(w.Peer, export.id); err != nil {
		return err
	}
	appendBlock := w.compressor.AppendBlock
	if w.OmitsCompression {
		appendBlock = frame.AppendUncompressed
	}
	w.frame = frame.Finish(appendBlock(frame.Start(w.frame), chunk), 0)
	for piece := range slices.Chunk(w.frame, max(len(w.frame)*pacedBytes/len(chunk), 1)) {
		if err := w.Flow.WaitForBytes(w.ctx, len(piece)*len(chunk)/len(w.frame)); err != nil {
			return err
		}
		if _, err := w.Stream.Write(piece); err != nil {
			return err
		}
	}
	return nil
}

func (w *Sender) endChunks() error {
	_, err := w.Stream.Write(frame.Encode(nil))
	return err
}
