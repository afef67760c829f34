package storage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/forestamp/forestamp/internal/state"
)

const (
	// exportTimeout is how long an export outlives its last use, so that the
	// receiver can resume, and can then catch up from the records that it pins.
	exportTimeout  = time.Minute
	maxExportCount = 8
)

// snapshotExport is a Pebble checkpoint and the records that were needed at its slot.
type snapshotExport struct {
	manifest    snapshotManifest
	directory   string
	neededAfter state.Slot
	lastUse     atomic.Pointer[time.Time]
	removed     atomic.Bool // Its record files may since have been reused.
}

func (x *snapshotExport) recordUse() { x.lastUse.Store(new(time.Now())) }

// ServeSnapshot answers one ReceiveSnapshot on the other end of stream. To interrupt a blocked transfer, close the stream.
func (s *Store) ServeSnapshot(ctx context.Context, stream io.ReadWriter) error {
	var request snapshotRequest
	if err := readMessage(stream, &request); err != nil {
		return fmt.Errorf("read snapshot request: %w", err)
	}
	var export *snapshotExport
	e := s.engine.Load()
	err := s.useSameEngine(e, func() (err error) {
		if err = e.flushBatches(); err == nil {
			export, err = e.findOrCreateExport(request.ID)
		}
		return err
	})
	if err != nil {
		return err
	}
	if err := writeMessage(stream, &export.manifest); err != nil {
		return fmt.Errorf("send snapshot manifest: %w", err)
	}
	if err := readMessage(stream, &request); err != nil {
		return fmt.Errorf("read snapshot request: %w", err)
	}
	files := export.manifest.Files
	if request.FileIndex < 0 || request.FileIndex > len(files) {
		return fmt.Errorf("snapshot request has file index %d, expected 0 to %d", request.FileIndex, len(files))
	}
	for _, file := range files[request.FileIndex:] {
		if err := s.sendFile(ctx, stream, e, export, file); err != nil {
			return fmt.Errorf("send snapshot file %s: %w", file.Name, err)
		}
	}
	return nil
}

func (s *Store) sendFile(ctx context.Context, stream io.Writer, e *engine, export *snapshotExport, file snapshotFile) (err error) {
	directory := export.directory
	if file.Directory == recordDirectoryName {
		directory = e.records.directory
	}
	var source vfs.File
	err = s.useSameEngine(e, func() (err error) {
		source, err = s.disk.Open(s.disk.PathJoin(directory, file.Name))
		return err
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, source.Close()) }()
	buffer := make([]byte, frameHeaderBytes+snapshotChunkBytes)
	for remaining := file.Bytes; remaining > 0; remaining -= snapshotChunkBytes {
		chunkBytes := int(min(remaining, snapshotChunkBytes))
		if err := s.snapshotLimiter.WaitN(ctx, chunkBytes); err != nil {
			return err
		}
		frame := startFrame(buffer)[:frameHeaderBytes+chunkBytes]
		if _, err := io.ReadFull(source, frame[frameHeaderBytes:]); err != nil {
			return err
		}
		if export.removed.Load() {
			return errors.New("the snapshot has expired")
		}
		if _, err := stream.Write(finishFrame(frame, 0)); err != nil {
			return err
		}
		export.recordUse()
	}
	return nil
}

func (e *engine) findOrCreateExport(id uint64) (*snapshotExport, error) {
	e.flushMutex.Lock()
	defer e.flushMutex.Unlock()
	for _, export := range e.exports {
		if export.manifest.ID == id {
			export.recordUse()
			return export, nil
		}
	}
	if len(e.exports) == maxExportCount {
		slices.SortFunc(e.exports, func(a, b *snapshotExport) int { return a.lastUse.Load().Compare(*b.lastUse.Load()) })
		if err := e.removeExport(0); err != nil {
			return nil, err
		}
	}
	export, err := e.createExport()
	if err != nil {
		return nil, e.disk.recordFailure(fmt.Errorf("create snapshot: %w", err))
	}
	e.exports = append(e.exports, export)
	return export, nil
}

func (e *engine) createExport() (*snapshotExport, error) {
	export := &snapshotExport{
		manifest:    snapshotManifest{ID: rand.Uint64() | 1, AppliedSlot: e.durable.AppliedSlot},
		neededAfter: min(e.durable.RecordsNeededAfter, e.durable.AppliedSlot),
	}
	export.directory = e.getScratchPath(fmt.Sprintf("%016x", export.manifest.ID))
	export.recordUse()
	if err := e.database.Checkpoint(export.directory); err != nil {
		return nil, err
	}
	names, err := e.disk.List(export.directory)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		info, err := e.disk.Stat(e.disk.PathJoin(export.directory, name))
		if err != nil {
			return nil, err
		}
		export.manifest.Files = append(export.manifest.Files, snapshotFile{databaseDirectoryName, name, info.Size()})
	}
	for _, extent := range e.durable.RecordExtents {
		if extent.LastSlot > export.neededAfter {
			export.manifest.Files = append(export.manifest.Files, snapshotFile{recordDirectoryName, extent.getFileName(), extent.Bytes})
		}
	}
	return export, nil
}

func (e *engine) removeExport(index int) error {
	directory := e.exports[index].directory
	e.exports[index].removed.Store(true)
	e.exports = slices.Delete(e.exports, index, index+1)
	return e.disk.RemoveAll(directory)
}

// expireExports removes the unused exports and returns the slot after which the others need records.
func (e *engine) expireExports() (state.Slot, error) {
	pinnedAfter := state.Slot(math.MaxUint64)
	for index := len(e.exports) - 1; index >= 0; index-- {
		if export := e.exports[index]; time.Since(*export.lastUse.Load()) < exportTimeout {
			pinnedAfter = min(pinnedAfter, export.neededAfter)
		} else if err := e.removeExport(index); err != nil {
			return 0, err
		}
	}
	return pinnedAfter, nil
}
