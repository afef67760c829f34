package records

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/frame"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/state"
)

const (
	BlockBytes            = 32 << 10 // A block ends with the record that reaches this size.
	maxRecordSegmentBytes = 64 << 20
	// A record over maxCopiedRecordBytes is compressed from its batch, without a copy in between.
	maxCopiedRecordBytes = 256 << 10
)

// recordSegment is one record file. It is finished when it receives no further block.
type recordSegment struct {
	schema.RecordExtent
	blocks  []recordBlock // Of an indexed segment, nil unless it was recently written or read.
	indexed bool          // It is finished and synced, and its index file exists.
	// No byte of the file, those of an earlier use included, is older than residueSlot.
	residueSlot state.Slot
	// oldestSlot is the least residueSlot of this segment and the later ones.
	oldestSlot state.Slot
}

// Store keeps the slot records in append-only files of compressed blocks.
// The store's metadata holds the extent of the last file, so records and entries
// become durable together. The names of the index files hold the earlier extents.
type Store struct {
	disk          *disk.FS
	directory     string
	retention     recordRetention
	getTime       func() time.Time
	unsyncedBytes atomic.Int64
	// maxBufferBytes is the largest capacity of frames that is kept.
	maxBufferBytes int

	// The writer's state, guarded by engine.applyMutex.
	current       *openSegment
	unsynced      PendingSync
	plain, frames []byte
	compressor    frame.Compressor

	// deletionMutex is held while files are deleted, and guards the fields below it.
	deletionMutex sync.Mutex
	bounds        retentionBounds
	markerSlot    state.Slot // Of the deletion marker, or 0 if there is none.
	closed        bool

	mutex         sync.Mutex
	segments      []*recordSegment
	cachedIndexes []*recordSegment // The indexed segments that have blocks, oldest first.
	freeFiles     []freeRecordFile
	hold          outageHold
	totalBytes    int64
	compactedSlot state.Slot // The highest slot of a deleted record.
}

type openSegment struct {
	*recordSegment
	file            vfs.File
	reused          bool
	writebackOffset int64
	// syncMutex is held during a writeback or a sync. The kernel reports a failed write to only one of them, and a concurrent sync would succeed.
	syncMutex sync.Mutex
}

// startWriteback passes the complete pages before end to the disk, unless the previous writeback or a sync is still running.
// It does not wait, because on a busy disk that would limit Apply to WritebackBytes per write latency.
func (s *openSegment) startWriteback(end int64) {
	if end-s.writebackOffset < disk.WritebackBytes || !s.syncMutex.TryLock() {
		return
	}
	s.writebackOffset = end
	go func() {
		defer s.syncMutex.Unlock()
		_, _ = s.file.SyncTo(end &^ (frame.PageBytes - 1)) // After a failure, disk.FS fails every write and sync.
	}()
}

func (s *openSegment) syncFile() error {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	return s.file.SyncData()
}

func (s *openSegment) closeFile() error {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	return s.file.Close()
}

// PendingSync is the work that makes the records written so far durable.
type PendingSync struct {
	finished    []*openSegment
	current     *openSegment
	fileCreated bool
	byteCount   int64
}

// Options holds the limits of the records that are kept only for catch-up.
type Options struct {
	// BudgetBytes is their disk budget. If it is 0, that is DiskPercent of the file system.
	BudgetBytes int64
	DiskPercent int
	// MaxAge is the age at which they are deleted. A file is not reused if it may hold bytes older than MaxResidueAge.
	MaxAge, MaxResidueAge time.Duration
	// MemoryBytes is the budget of the whole store, which sets the size of the buffers.
	MemoryBytes int64
	GetTime     func() time.Time
}

// Open recovers the records that stored describes, and removes all others.
func Open(fileSystem *disk.FS, directory string, options Options, stored *schema.Metadata) (*Store, error) {
	if err := fileSystem.CreateDirectory(directory); err != nil {
		return nil, err
	}
	r := &Store{disk: fileSystem, directory: directory, getTime: options.GetTime, compactedSlot: stored.CompactedSlot}
	r.hold = outageHold{stored.OutageHold, stored.RecordsNeededAfter, r.getTime()}
	r.maxBufferBytes = int(min(max(options.MemoryBytes/128, 2*disk.WritebackBytes), frame.MaxRetainedBufferBytes))
	r.retention = newRecordRetention(options, fileSystem.MeasureSpace(directory))
	r.bounds = retentionBounds{stored.AppliedSlot, stored.RecordsNeededAfter, math.MaxUint64}
	return r, r.recoverSegments(stored)
}

func (r *Store) getPath(name string) string { return r.disk.PathJoin(r.directory, name) }

func (r *Store) AppendRecords(records []state.SlotRecord) error {
	for len(records) > 0 {
		if r.current == nil {
			if err := r.startSegment(records[0].Slot); err != nil {
				return err
			}
		}
		blocks, frames := r.current.blocks, r.frames[:0]
		for len(records) > 0 && len(frames) < disk.WritebackBytes && r.current.Bytes+int64(len(frames)) < r.retention.segmentBytes {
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
func (r *Store) appendFrame(frames []byte, records []state.SlotRecord) (_ []byte, count int) {
	plain, largeData := r.plain[:0], []byte(nil)
	for ; count < len(records) && len(plain)+len(largeData) < BlockBytes; count++ {
		if record := records[count]; len(record.Data) <= maxCopiedRecordBytes {
			plain = AppendSlotRecord(plain, record)
		} else {
			plain, largeData = appendRecordHeader(plain, record), record.Data
		}
	}
	r.plain = plain
	start := len(frames)
	frames = binary.LittleEndian.AppendUint64(append(frames, make([]byte, frame.HeaderBytes)...), uint64(records[count-1].Slot))
	frames = r.compressor.AppendJoinedBlock(frames, plain, largeData)
	frame.Start(frames[start:])
	frame.Finish(frames[start:], 0)
	return frames, count
}

func AppendSlotRecord(buffer []byte, record state.SlotRecord) []byte {
	return append(appendRecordHeader(buffer, record), record.Data...)
}

func appendRecordHeader(buffer []byte, record state.SlotRecord) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(record.Slot)), uint64(len(record.Data)))
}

// writeFrames extends the current segment, whose index is then blocks.
func (r *Store) writeFrames(frames []byte, blocks []recordBlock) error {
	segment, last := r.current, blocks[len(blocks)-1]
	if segment.reused {
		// The kernel would read a partly overwritten page from the disk.
		frames = append(frames, make([]byte, -last.end&(frame.PageBytes-1))...)
	}
	if cap(frames) <= r.maxBufferBytes {
		r.frames = frames
	}
	if _, err := segment.file.WriteAt(frames, segment.Bytes); err != nil {
		return err
	}
	r.unsynced.current = segment
	r.unsynced.byteCount += last.end - segment.Bytes
	r.unsyncedBytes.Add(last.end - segment.Bytes)
	segment.startWriteback(last.end)
	r.mutex.Lock()
	if segment.Bytes == 0 {
		segment.AfterSlot = r.getLastSlot()
		r.appendSegment(segment.recordSegment)
	}
	r.totalBytes += last.end - segment.Bytes
	segment.LastSlot, segment.Bytes, segment.blocks = last.lastSlot, last.end, blocks
	r.mutex.Unlock()
	if last.end >= r.retention.segmentBytes {
		r.finishSegment()
	}
	return nil
}

// appendSegment requires the mutex.
func (r *Store) appendSegment(segment *recordSegment) {
	segment.oldestSlot = segment.residueSlot
	for index := len(r.segments) - 1; index >= 0 && r.segments[index].oldestSlot > segment.residueSlot; index-- {
		r.segments[index].oldestSlot = segment.residueSlot
	}
	r.segments = append(r.segments, segment)
}

// getLastSlot returns the slot of the last record, deleted or not. The caller holds the mutex.
func (r *Store) getLastSlot() state.Slot {
	if len(r.segments) == 0 {
		return r.compactedSlot
	}
	return r.segments[len(r.segments)-1].LastSlot
}

func (r *Store) startSegment(firstSlot state.Slot) (err error) {
	segment := &openSegment{recordSegment: &recordSegment{RecordExtent: schema.RecordExtent{FirstSlot: firstSlot}, residueSlot: firstSlot}}
	path := r.getPath(getFileName(segment.RecordExtent))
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

func (r *Store) finishSegment() {
	r.unsynced.finished = append(r.unsynced.finished, r.current)
	r.current, r.unsynced.current = nil, nil
}

// SealRecords describes the records written so far in target and returns the work that makes them durable.
func (r *Store) SealRecords(target *schema.Metadata) PendingSync {
	if r.current != nil && GetSlotAge(r.current.FirstSlot, target.AppliedSlot) >= r.retention.segmentAge {
		r.finishSegment()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.updateHold(target); target.Version >= wire.Version6 {
		target.OutageHold = r.hold.OutageHold
	}
	target.CompactedSlot, target.RecordExtents = r.compactedSlot, nil
	if len(r.segments) > 0 {
		target.RecordExtents = []schema.RecordExtent{r.segments[len(r.segments)-1].RecordExtent}
	}
	work := r.unsynced
	r.unsynced = PendingSync{}
	return work
}

func (r *Store) IsFlushDue() bool { return r.unsyncedBytes.Load() >= r.retention.flushBytes }

func (r *Store) HasRoom() bool { return r.unsyncedBytes.Load() < 2*r.retention.flushBytes }

func (r *Store) SyncRecords(work PendingSync) (err error) {
	for _, segment := range work.finished {
		err = errors.Join(err, segment.syncFile())
		// Only a peer that was down reads the file again.
		disk.DropCachedPages(segment.file)
		err = errors.Join(err, segment.closeFile(), r.writeIndex(segment.RecordExtent, segment.blocks))
	}
	if work.current != nil {
		err = errors.Join(err, work.current.syncFile())
	}
	if work.fileCreated || len(work.finished) > 0 {
		err = errors.Join(err, r.disk.SyncDirectory(r.directory))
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
func (r *Store) recoverSegments(stored *schema.Metadata) error {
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
		if !unused[getFileName(extent)] {
			missingSlot = extent.LastSlot
		}
		deletedSlot := r.markerSlot
		// An earlier release writes no marker up to RecordsNeededAfter. It deletes the oldest files, each after its index file.
		if stored.Version < wire.Version6 && len(r.segments) == 0 && (missingSlot < extent.LastSlot || !unused[getIndexName(extent)]) {
			deletedSlot = max(deletedSlot, stored.RecordsNeededAfter)
		}
		if missingSlot > max(r.getLastSlot(), deletedSlot) {
			return fmt.Errorf("the records of slots %d to %d are missing, at or before file %s", r.getLastSlot()+1, missingSlot, r.getPath(getFileName(extent)))
		}
		if missingSlot > r.getLastSlot() { // They were deleted after the last flush.
			r.segments, r.compactedSlot = nil, missingSlot
		}
		if missingSlot < extent.LastSlot {
			r.appendSegment(&recordSegment{RecordExtent: extent, indexed: true, residueSlot: r.retention.getOldestResidue(extent.FirstSlot)})
		}
	}
	for _, segment := range r.segments {
		if !unused[getIndexName(segment.RecordExtent)] {
			err = cmp.Or(err, r.writeIndex(segment.RecordExtent, nil))
		}
		delete(unused, getFileName(segment.RecordExtent))
		delete(unused, getIndexName(segment.RecordExtent))
		r.totalBytes += segment.Bytes
	}
	for name := range unused {
		if recordFileNamePattern.MatchString(name) {
			err = cmp.Or(err, r.disk.Remove(r.getPath(name)))
		}
	}
	// The index file of a discarded batch must not reappear once its slots are written again.
	return cmp.Or(err, r.disk.SyncDirectory(r.directory))
}

// listExtents returns the durable extents in order: those of the index files, then those of the metadata.
func listExtents(names []string, stored *schema.Metadata) (extents []schema.RecordExtent) {
	if len(stored.RecordExtents) == 0 {
		return nil
	}
	for _, name := range names {
		if extent, ok := parseIndexName(name); ok && extent.LastSlot > stored.CompactedSlot && extent.FirstSlot < stored.RecordExtents[0].FirstSlot {
			extents = append(extents, extent)
		}
	}
	slices.SortFunc(extents, func(a, b schema.RecordExtent) int { return cmp.Compare(a.FirstSlot, b.FirstSlot) })
	// Format 1 lists every extent in the metadata, without AfterSlot.
	after := stored.CompactedSlot
	for _, extent := range stored.RecordExtents {
		extent.AfterSlot = max(extent.AfterSlot, after)
		extents, after = append(extents, extent), extent.LastSlot
	}
	return extents
}

// GetCompactedSlot returns the highest slot whose record may have been deleted.
func (r *Store) GetCompactedSlot() state.Slot {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.compactedSlot
}

func (r *Store) GetTotalBytes() int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.totalBytes
}

func (r *Store) Close() (err error) {
	r.deletionMutex.Lock()
	r.closed = true
	r.deletionMutex.Unlock()
	if r.current != nil {
		r.finishSegment()
	}
	for _, segment := range r.unsynced.finished {
		err = errors.Join(err, segment.closeFile())
	}
	return err
}

func (r *Store) ListRequiredFiles() (files []disk.RequiredFile) {
	r.mutex.Lock()
	extents := make([]schema.RecordExtent, len(r.segments))
	for i, segment := range r.segments {
		extents[i] = segment.RecordExtent
	}
	r.mutex.Unlock()
	for _, extent := range extents {
		files = append(files, disk.RequiredFile{Path: r.getPath(getFileName(extent)), MinBytes: extent.Bytes})
	}
	return files
}
