package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/forestamp/forestamp/internal/state"
)

const (
	recordDirectoryName   = "records"
	recordBlockBytes      = 64 << 10 // A block ends with the record that reaches this size.
	maxRecordSegmentBytes = 16 << 20
	// Deleted segments are reused, up to this count, because overwriting blocks
	// is cheaper than allocating them, above all on thinly provisioned disks.
	maxFreeSegmentCount = 8
)

// recordExtent is the valid prefix of a record segment file. Bytes after it
// belong to batches that a crash discarded, or to an earlier use of the file.
type recordExtent struct {
	FirstSlot state.Slot `json:"first_slot"`
	LastSlot  state.Slot `json:"last_slot"`
	Bytes     int64      `json:"bytes"`
}

func (e recordExtent) getFileName() string { return fmt.Sprintf("%020d.rec", e.FirstSlot) }

type recordBlock struct {
	lastSlot     state.Slot
	offset, size int64
}

type recordSegment struct {
	recordExtent
	blocks []recordBlock // Nil until the first read of a segment of an earlier process.
}

// recordStore keeps the slot records in append-only files of compressed blocks.
// The extents in the store's metadata are its only manifest, so records and
// entries become durable together.
type recordStore struct {
	disk                      *guardedFS
	directory                 string
	budgetBytes, segmentBytes int64

	// The writer's state, guarded by engine.applyMutex.
	file            vfs.File
	fileBytes       int64
	unsynced        recordSync
	plain, frame    []byte
	compressor      compressor
	writebackOffset int64

	mutex         sync.Mutex
	segments      []*recordSegment
	freePaths     []string
	compactedSlot state.Slot // The highest slot of a deleted record.
}

// recordSync is the work that makes the records written so far durable.
type recordSync struct {
	finishedFiles []vfs.File
	currentFile   vfs.File
	fileCreated   bool
}

func openRecordStore(disk *guardedFS, directory string, budgetBytes int64, stored *metadata) (*recordStore, error) {
	r := &recordStore{
		disk: disk, directory: directory, compactedSlot: stored.CompactedSlot,
		budgetBytes: budgetBytes, segmentBytes: min(max(budgetBytes/8, recordBlockBytes), maxRecordSegmentBytes),
	}
	if err := disk.createDirectory(directory); err != nil {
		return nil, err
	}
	names, err := disk.List(directory)
	if err != nil {
		return nil, err
	}
	for _, extent := range stored.RecordExtents {
		switch {
		case slices.Contains(names, extent.getFileName()):
			r.segments = append(r.segments, &recordSegment{recordExtent: extent})
		case extent.LastSlot <= stored.RecordsNeededAfter: // Deleted, or omitted from a snapshot.
			r.segments, r.compactedSlot = nil, extent.LastSlot
		default:
			return nil, fmt.Errorf("file %s with the records of slots %d to %d is missing", r.getPath(extent), extent.FirstSlot, extent.LastSlot)
		}
	}
	for _, name := range names {
		if !slices.ContainsFunc(r.segments, func(s *recordSegment) bool { return s.getFileName() == name }) {
			if err := disk.Remove(disk.PathJoin(directory, name)); err != nil {
				return nil, err
			}
		}
	}
	return r, nil
}

func (r *recordStore) getPath(extent recordExtent) string {
	return r.disk.PathJoin(r.directory, extent.getFileName())
}

func (r *recordStore) appendRecords(records []state.SlotRecord) error {
	for len(records) > 0 {
		count, plain := 0, r.plain[:0]
		for ; count < len(records) && len(plain) < recordBlockBytes; count++ {
			plain = binary.AppendUvarint(plain, uint64(records[count].Slot))
			plain = append(binary.AppendUvarint(plain, uint64(len(records[count].Data))), records[count].Data...)
		}
		firstSlot, lastSlot := records[0].Slot, records[count-1].Slot
		frame := finishFrame(r.compressor.appendBlock(byteOrder.AppendUint64(startFrame(r.frame), uint64(lastSlot)), plain), 0)
		if cap(frame) <= maxRetainedBufferBytes {
			r.plain, r.frame = plain, frame
		}
		if err := r.writeBlock(frame, firstSlot, lastSlot); err != nil {
			return err
		}
		records = records[count:]
	}
	return nil
}

func (r *recordStore) writeBlock(frame []byte, firstSlot, lastSlot state.Slot) error {
	var created *recordSegment
	if r.file == nil || r.fileBytes >= r.segmentBytes {
		created = &recordSegment{recordExtent: recordExtent{FirstSlot: firstSlot}}
		file, err := r.createFile(r.getPath(created.recordExtent))
		if err != nil {
			return err
		}
		if r.file != nil {
			r.unsynced.finishedFiles = append(r.unsynced.finishedFiles, r.file)
		}
		r.file, r.fileBytes, r.writebackOffset, r.unsynced.fileCreated = file, 0, 0, true
	}
	block := recordBlock{lastSlot, r.fileBytes, int64(len(frame))}
	if _, err := r.file.Write(frame); err != nil {
		return err
	}
	r.fileBytes += block.size
	r.unsynced.currentFile = r.file
	if r.fileBytes-r.writebackOffset >= writebackBytes {
		r.writebackOffset = r.fileBytes
		if _, err := r.file.SyncTo(r.fileBytes); err != nil {
			return err
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if created != nil {
		r.segments = append(r.segments, created)
	}
	segment := r.segments[len(r.segments)-1]
	segment.LastSlot, segment.Bytes, segment.blocks = lastSlot, r.fileBytes, append(segment.blocks, block)
	return nil
}

func (r *recordStore) createFile(path string) (vfs.File, error) {
	r.mutex.Lock()
	if len(r.freePaths) == 0 {
		r.mutex.Unlock()
		return r.disk.Create(path, vfs.WriteCategoryUnspecified)
	}
	freePath := r.freePaths[0]
	r.freePaths = r.freePaths[1:]
	r.mutex.Unlock()
	if err := r.disk.Rename(freePath, path); err != nil {
		return nil, err
	}
	return r.disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
}

// sealRecords describes the records written so far in target and returns the work that makes them durable.
func (r *recordStore) sealRecords(target *metadata) recordSync {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	target.CompactedSlot, target.RecordExtents = r.compactedSlot, nil
	for _, segment := range r.segments {
		target.RecordExtents = append(target.RecordExtents, segment.recordExtent)
	}
	work := r.unsynced
	r.unsynced = recordSync{}
	return work
}

func (r *recordStore) syncRecords(work recordSync) (err error) {
	for _, file := range work.finishedFiles {
		err = errors.Join(err, file.SyncData(), file.Close())
	}
	if work.currentFile != nil {
		err = errors.Join(err, work.currentFile.SyncData())
	}
	if work.fileCreated {
		err = errors.Join(err, r.disk.syncDirectory(r.directory))
	}
	return err
}

// deleteOverBudget deletes the oldest segments that end at or before
// neededAfter, which must be durable, while the total exceeds the budget.
func (r *recordStore) deleteOverBudget(neededAfter state.Slot) error {
	r.mutex.Lock()
	// Every restart begins a segment; the minimum charge bounds their number.
	getCharge := func(segment *recordSegment) int64 { return max(segment.Bytes, r.segmentBytes/4) }
	excessBytes := -r.budgetBytes
	for _, segment := range r.segments {
		excessBytes += getCharge(segment)
	}
	var paths []string
	for excessBytes > 0 && len(r.segments) > 1 && r.segments[0].LastSlot <= neededAfter {
		excessBytes -= getCharge(r.segments[0])
		paths = append(paths, r.getPath(r.segments[0].recordExtent))
		r.compactedSlot, r.segments = r.segments[0].LastSlot, r.segments[1:]
	}
	reusedCount := min(len(paths), maxFreeSegmentCount-len(r.freePaths))
	r.mutex.Unlock()
	for _, path := range paths[reusedCount:] {
		if err := r.disk.Remove(path); err != nil {
			return err
		}
	}
	for _, path := range paths[:reusedCount] {
		// The old name must be durably gone before the contents change.
		if err := r.disk.renameDurably(path, path+".free"); err != nil {
			return err
		}
		r.mutex.Lock()
		r.freePaths = append(r.freePaths, path+".free")
		r.mutex.Unlock()
	}
	return nil
}

// getCompactedSlot returns the highest slot whose record may have been deleted.
func (r *recordStore) getCompactedSlot() state.Slot {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.compactedSlot
}

func (r *recordStore) getTotalBytes() (total int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, segment := range r.segments {
		total += segment.Bytes
	}
	return total
}

func (r *recordStore) close() (err error) {
	if r.file == nil {
		return nil
	}
	for _, file := range append(r.unsynced.finishedFiles, r.file) {
		err = errors.Join(err, file.Close())
	}
	return err
}
