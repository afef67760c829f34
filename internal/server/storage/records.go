package storage

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/forestamp/forestamp/internal/state"
)

const (
	recordDirectoryName   = "records"
	recordBlockBytes      = 32 << 10 // A block ends with the record that reaches this size.
	maxRecordSegmentBytes = 64 << 20
	pageBytes             = 4 << 10
	// A record over maxCopiedRecordBytes is compressed from its batch, without a copy in between.
	maxCopiedRecordBytes = 256 << 10
)

// recordSegment is one record file. It is finished when it receives no further block.
type recordSegment struct {
	recordExtent
	blocks  []recordBlock // Of an indexed segment, nil unless it was recently written or read.
	indexed bool          // It is finished and synced, and its index file exists.
	// No byte of the file, those of an earlier use included, is older than residueSlot.
	residueSlot state.Slot
}

// recordStore keeps the slot records in append-only files of compressed blocks.
// The store's metadata holds the extent of the last file, so records and entries
// become durable together. The names of the index files hold the earlier extents.
type recordStore struct {
	disk          *guardedFS
	directory     string
	retention     recordRetention
	unsyncedBytes atomic.Int64
	// maxBufferBytes is the largest capacity of frames that is kept.
	maxBufferBytes int

	// The writer's state, guarded by engine.applyMutex.
	current       *openSegment
	unsynced      recordSync
	plain, frames []byte
	compressor    compressor

	// deletionMutex is held while files are deleted, and guards the fields below it.
	deletionMutex sync.Mutex
	bounds        retentionBounds
	markerSlot    state.Slot // Of the deletion marker, or 0 if there is none.
	closed        bool

	mutex         sync.Mutex
	segments      []*recordSegment
	cachedIndexes []*recordSegment // The indexed segments that have blocks, oldest first.
	freeFiles     []freeRecordFile
	totalBytes    int64
	compactedSlot state.Slot // The highest slot of a deleted record.
}

type openSegment struct {
	*recordSegment
	file            vfs.File
	reused          bool
	writebackOffset int64
}

// recordSync is the work that makes the records written so far durable.
type recordSync struct {
	finished    []*openSegment
	currentFile vfs.File
	fileCreated bool
	byteCount   int64
}

func openRecordStore(disk *guardedFS, directory string, options Options, stored *metadata) (*recordStore, error) {
	if err := disk.createDirectory(directory); err != nil {
		return nil, err
	}
	r := &recordStore{disk: disk, directory: directory, compactedSlot: stored.CompactedSlot}
	r.maxBufferBytes = int(min(max(options.MemoryBytes/128, 2*writebackBytes), maxRetainedBufferBytes))
	r.retention = newRecordRetention(options, disk.measureSpace(directory))
	r.bounds = retentionBounds{stored.AppliedSlot, stored.RecordsNeededAfter, math.MaxUint64}
	return r, r.recoverSegments(stored)
}

func (r *recordStore) getPath(name string) string { return r.disk.PathJoin(r.directory, name) }

func (r *recordStore) appendRecords(records []state.SlotRecord) error {
	for len(records) > 0 {
		if r.current == nil {
			if err := r.startSegment(records[0].Slot); err != nil {
				return err
			}
		}
		blocks, frames := r.current.blocks, r.frames[:0]
		for len(records) > 0 && len(frames) < writebackBytes && r.current.Bytes+int64(len(frames)) < r.retention.segmentBytes {
			var count int
			frames, count = r.appendFrame(frames, records)
			blocks = append(blocks, recordBlock{records[count-1].Slot, r.current.Bytes + int64(len(frames))})
			records = records[count:]
		}
		if err := r.writeFrames(frames, blocks); err != nil {
			return err
		}
	}
	return nil
}

// appendFrame appends a block of the first count records.
func (r *recordStore) appendFrame(frames []byte, records []state.SlotRecord) (_ []byte, count int) {
	plain, largeData := r.plain[:0], []byte(nil)
	for ; count < len(records) && len(plain)+len(largeData) < recordBlockBytes; count++ {
		if record := records[count]; len(record.Data) <= maxCopiedRecordBytes {
			plain = appendSlotRecord(plain, record)
		} else {
			plain, largeData = appendRecordHeader(plain, record), record.Data
		}
	}
	r.plain = plain
	start := len(frames)
	frames = byteOrder.AppendUint64(append(frames, make([]byte, frameHeaderBytes)...), uint64(records[count-1].Slot))
	frames = r.compressor.appendJoinedBlock(frames, plain, largeData)
	startFrame(frames[start:])
	finishFrame(frames[start:], 0)
	return frames, count
}

func appendSlotRecord(buffer []byte, record state.SlotRecord) []byte {
	return append(appendRecordHeader(buffer, record), record.Data...)
}

func appendRecordHeader(buffer []byte, record state.SlotRecord) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(record.Slot)), uint64(len(record.Data)))
}

// writeFrames extends the current segment, whose index is then blocks.
func (r *recordStore) writeFrames(frames []byte, blocks []recordBlock) error {
	segment, last := r.current, blocks[len(blocks)-1]
	if segment.reused {
		// The kernel would read a partly overwritten page from the disk.
		frames = append(frames, make([]byte, -last.end&(pageBytes-1))...)
	}
	if cap(frames) <= r.maxBufferBytes {
		r.frames = frames
	}
	if _, err := segment.file.WriteAt(frames, segment.Bytes); err != nil {
		return err
	}
	r.unsynced.currentFile = segment.file
	r.unsynced.byteCount += last.end - segment.Bytes
	r.unsyncedBytes.Add(last.end - segment.Bytes)
	if last.end-segment.writebackOffset >= writebackBytes {
		segment.writebackOffset = last.end
		if _, err := segment.file.SyncTo(last.end &^ (pageBytes - 1)); err != nil {
			return err
		}
	}
	r.mutex.Lock()
	if segment.Bytes == 0 {
		segment.AfterSlot = r.getLastSlot()
		r.segments = append(r.segments, segment.recordSegment)
	}
	r.totalBytes += last.end - segment.Bytes
	segment.LastSlot, segment.Bytes, segment.blocks = last.lastSlot, last.end, blocks
	r.mutex.Unlock()
	if last.end >= r.retention.segmentBytes {
		r.finishSegment()
	}
	return nil
}

// getLastSlot returns the slot of the last record, deleted or not. The caller holds the mutex.
func (r *recordStore) getLastSlot() state.Slot {
	if len(r.segments) == 0 {
		return r.compactedSlot
	}
	return r.segments[len(r.segments)-1].LastSlot
}

func (r *recordStore) startSegment(firstSlot state.Slot) (err error) {
	segment := &openSegment{recordSegment: &recordSegment{recordExtent: recordExtent{FirstSlot: firstSlot}, residueSlot: firstSlot}}
	path := r.getPath(segment.getFileName())
	if free, ok := r.takeFreeFile(); !ok {
		segment.file, err = r.disk.Create(path, vfs.WriteCategoryUnspecified)
	} else if err = r.disk.Rename(free.path, path); err == nil {
		segment.reused, segment.residueSlot = true, free.residueSlot
		segment.file, err = r.disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	}
	if err == nil {
		r.current, r.unsynced.fileCreated = segment, true
	}
	return err
}

func (r *recordStore) finishSegment() {
	r.unsynced.finished = append(r.unsynced.finished, r.current)
	r.current, r.unsynced.currentFile = nil, nil
}

// sealRecords describes the records written so far in target and returns the work that makes them durable.
func (r *recordStore) sealRecords(target *metadata) recordSync {
	if r.current != nil && getSlotAge(r.current.FirstSlot, target.AppliedSlot) >= r.retention.segmentAge {
		r.finishSegment()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	target.CompactedSlot, target.RecordExtents = r.compactedSlot, nil
	if len(r.segments) > 0 {
		target.RecordExtents = []recordExtent{r.segments[len(r.segments)-1].recordExtent}
	}
	work := r.unsynced
	r.unsynced = recordSync{}
	return work
}

func (r *recordStore) isFlushDue() bool { return r.unsyncedBytes.Load() >= r.retention.flushBytes }

func (r *recordStore) hasRoom() bool { return r.unsyncedBytes.Load() < 2*r.retention.flushBytes }

func (r *recordStore) syncRecords(work recordSync) (err error) {
	for _, segment := range work.finished {
		err = errors.Join(err, segment.file.SyncData())
		// Only a peer that was down reads the file again.
		dropCachedPages(segment.file)
		err = errors.Join(err, segment.file.Close(), r.writeIndex(segment.recordExtent, segment.blocks))
	}
	if work.currentFile != nil {
		err = errors.Join(err, work.currentFile.SyncData())
	}
	if work.fileCreated || len(work.finished) > 0 {
		err = errors.Join(err, r.disk.syncDirectory(r.directory))
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.unsyncedBytes.Add(-work.byteCount)
	for _, segment := range work.finished {
		segment.indexed = true
		r.cacheIndex(segment.recordSegment, segment.blocks)
	}
	return err
}

// recoverSegments finds the segments that stored covers and removes the store's other files.
func (r *recordStore) recoverSegments(stored *metadata) error {
	names, err := r.disk.List(r.directory)
	if err != nil {
		return err
	}
	unused := make(map[string]bool, len(names))
	for _, name := range names {
		unused[name], r.markerSlot = true, max(r.markerSlot, parseMarkerName(name))
	}
	delete(unused, getMarkerName(r.markerSlot))
	for _, extent := range listExtents(names, stored) {
		missingSlot := extent.AfterSlot
		if !unused[extent.getFileName()] {
			missingSlot = extent.LastSlot
		}
		if missingSlot > max(r.getLastSlot(), stored.RecordsNeededAfter, r.markerSlot) {
			return fmt.Errorf("the records of slots %d to %d are missing, at or before file %s", r.getLastSlot()+1, missingSlot, r.getPath(extent.getFileName()))
		}
		if missingSlot > r.getLastSlot() { // They were deleted after the last flush.
			r.segments, r.compactedSlot = nil, missingSlot
		}
		if missingSlot < extent.LastSlot {
			r.segments = append(r.segments, &recordSegment{recordExtent: extent, indexed: true, residueSlot: r.retention.getOldestResidue(extent.FirstSlot)})
		}
	}
	for _, segment := range r.segments {
		if !unused[segment.getIndexName()] {
			err = cmp.Or(err, r.writeIndex(segment.recordExtent, nil))
		}
		delete(unused, segment.getFileName())
		delete(unused, segment.getIndexName())
		r.totalBytes += segment.Bytes
	}
	for name := range unused {
		if recordFileNamePattern.MatchString(name) {
			err = cmp.Or(err, r.disk.Remove(r.getPath(name)))
		}
	}
	// The index file of a discarded batch must not reappear once its slots are written again.
	return cmp.Or(err, r.disk.syncDirectory(r.directory))
}

// listExtents returns the durable extents in order: those of the index files, then those of the metadata.
func listExtents(names []string, stored *metadata) (extents []recordExtent) {
	if len(stored.RecordExtents) == 0 {
		return nil
	}
	for _, name := range names {
		if extent, ok := parseIndexName(name); ok && extent.LastSlot > stored.CompactedSlot && extent.FirstSlot < stored.RecordExtents[0].FirstSlot {
			extents = append(extents, extent)
		}
	}
	slices.SortFunc(extents, func(a, b recordExtent) int { return cmp.Compare(a.FirstSlot, b.FirstSlot) })
	// Format 1 lists every extent in the metadata, without AfterSlot.
	after := stored.CompactedSlot
	for _, extent := range stored.RecordExtents {
		extent.AfterSlot = max(extent.AfterSlot, after)
		extents, after = append(extents, extent), extent.LastSlot
	}
	return extents
}

// getCompactedSlot returns the highest slot whose record may have been deleted.
func (r *recordStore) getCompactedSlot() state.Slot {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.compactedSlot
}

func (r *recordStore) getTotalBytes() int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.totalBytes
}

func (r *recordStore) close() (err error) {
	r.deletionMutex.Lock()
	r.closed = true
	r.deletionMutex.Unlock()
	if r.current != nil {
		r.finishSegment()
	}
	for _, segment := range r.unsynced.finished {
		err = errors.Join(err, segment.file.Close())
	}
	return err
}
