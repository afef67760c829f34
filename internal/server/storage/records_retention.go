package storage

import (
	"cmp"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/state"
)

const (
	// The budget shrinks to keep budgetReservePercent of the disk free, but not below
	// minRecordBudgetBytes. During a shortage neither that minimum nor pins apply,
	// because a full disk would stop this replica's votes.
	budgetReservePercent = 10
	minRecordBudgetBytes = 256 << 20

	// maxDeletedBytesPerFlush bounds the delay of the next flush when a large pin ends.
	maxDeletedBytesPerFlush = 1 << 30
	// Deleted files are reused, up to this count, because overwriting blocks is
	// cheaper than allocating them, above all on thinly provisioned disks.
	maxFreeFileCount = 8
)

// recordRetention holds the limits of the records that are kept only for catch-up.
// Ages are distances from the applied slot.
type recordRetention struct {
	budgetBytes int64
	maxAge      time.Duration
	// A segment is finished at either of these.
	segmentBytes int64
	segmentAge   time.Duration
	flushBytes   int64 // As diskSpace.getFlushBytes.
	// A file is not reused if it may hold bytes older than maxResidueAge.
	maxResidueAge time.Duration
}

// retentionBounds is what the last flush determined: the durable AppliedSlot and
// RecordsNeededAfter, and the slot after which leases pin the records.
type retentionBounds struct{ durableSlot, neededAfter, pinnedAfter state.Slot }

type freeRecordFile struct {
	path        string
	residueSlot state.Slot
}

func newRecordRetention(options Options, space diskSpace) recordRetention {
	r := recordRetention{
		budgetBytes:   cmp.Or(options.RecordBytes, space.totalBytes/100*int64(options.RecordDiskPercent), minRecordBudgetBytes),
		maxAge:        min(options.RecordAge, options.getErasureQuarter()),
		flushBytes:    space.getFlushBytes(),
		maxResidueAge: options.getErasureQuarter(),
	}
	r.segmentBytes, r.segmentAge = min(max(r.budgetBytes/16, recordBlockBytes), maxRecordSegmentBytes), r.maxAge/8
	return r
}

func getSlotAge(slot, appliedSlot state.Slot) time.Duration {
	return appliedSlot.GetEndTime() - slot.GetEndTime()
}

// getOldestResidue returns the residueSlot to assume for a file of an earlier process.
func (r *recordRetention) getOldestResidue(firstSlot state.Slot) state.Slot {
	return state.GetEndedSlot(firstSlot.GetEndTime() - r.maxResidueAge)
}

// getShortage returns how many bytes must be freed whatever the retention. That begins before the disk is low on space.
func (s diskSpace) getShortage() int64 {
	return s.getLowSpaceBytes() + s.getHeadroomBytes()/4 - s.availableBytes
}

// applyRetention runs after each flush.
func (e *engine) applyRetention(durable *metadata) error {
	r, pinnedAfter := e.records, e.leases.expireLeases(time.Now())
	if err := r.applyBounds(retentionBounds{durable.AppliedSlot, durable.RecordsNeededAfter, pinnedAfter}); err != nil {
		return err
	}
	// Deferred entries are deleted up to the compacted slot, which must also pass those that no record follows.
	expiredSlot := min(durable.RecordsNeededAfter, pinnedAfter, state.GetEndedSlot(durable.AppliedSlot.GetEndTime()-r.retention.maxAge))
	r.mutex.Lock()
	if len(r.segments) > 0 {
		expiredSlot = min(expiredSlot, r.segments[0].FirstSlot-1)
	}
	compactedSlot := r.compactedSlot
	r.mutex.Unlock()
	err := e.visitDeferred(compactedSlot, expiredSlot, nil, func(entry state.Entry) bool {
		compactedSlot = getDeferredSlot(entry.Key)
		return true
	})
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.compactedSlot = max(r.compactedSlot, compactedSlot)
	return err
}

func (r *recordStore) applyBounds(bounds retentionBounds) error {
	r.deletionMutex.Lock()
	defer r.deletionMutex.Unlock()
	r.bounds = bounds
	return r.deleteRecords(r.disk.measureSpace(r.directory), bounds.neededAfter)
}

// reclaimSpace deletes records without a flush, and if necessary those up to unneededSlot that
// the last flush still needed.
func (r *recordStore) reclaimSpace(space diskSpace, unneededSlot state.Slot) error {
	r.deletionMutex.Lock()
	defer r.deletionMutex.Unlock()
	if r.closed {
		return nil
	}
	return r.deleteRecords(space, max(r.bounds.neededAfter, unneededSlot))
}

// makeRoom deletes the records that a shortage would, once byteCount more bytes are written.
func (r *recordStore) makeRoom(byteCount int64) error {
	for previousBytes := int64(-1); previousBytes != r.getTotalBytes(); { // Each call deletes about maxDeletedBytesPerFlush at most.
		space := r.disk.measureSpace(r.directory)
		if space.availableBytes -= byteCount; space.totalBytes == 0 || space.getShortage() <= 0 {
			break
		}
		previousBytes = r.getTotalBytes()
		if err := r.reclaimSpace(space, 0); err != nil {
			return err
		}
	}
	return nil
}

// measureFiles returns the most that makeRoom can free.
func (r *recordStore) measureFiles() (deletableBytes int64) {
	r.deletionMutex.Lock()
	defer r.deletionMutex.Unlock()
	r.mutex.Lock()
	freeFiles := slices.Clone(r.freeFiles)
	for _, segment := range r.segments {
		if r.isDeletable(segment, r.bounds.neededAfter) {
			deletableBytes += segment.Bytes
		}
	}
	r.mutex.Unlock()
	for _, free := range freeFiles {
		deletableBytes += r.disk.measureTree(free.path)
	}
	return deletableBytes
}

// isDeletable reports whether only the retention or a pin keeps segment. The caller holds both mutexes.
func (r *recordStore) isDeletable(segment *recordSegment, neededAfter state.Slot) bool {
	return segment.indexed && segment.LastSlot <= min(neededAfter, r.bounds.durableSlot)
}

// deleteRecords deletes the oldest segments while they exceed the retention. It keeps the slots above
// neededAfter, and the pinned ones unless the disk is nearly full. The caller holds deletionMutex.
func (r *recordStore) deleteRecords(space diskSpace, neededAfter state.Slot) error {
	durableSlot, pinnedAfter, shortage := r.bounds.durableSlot, r.bounds.pinnedAfter, space.getShortage()
	isReusable := func(residueSlot state.Slot) bool {
		return shortage <= 0 && getSlotAge(residueSlot, durableSlot) < r.retention.maxResidueAge
	}
	r.mutex.Lock()
	budgetBytes := r.retention.budgetBytes
	if space.totalBytes > 0 {
		budgetBytes = min(budgetBytes, max(r.totalBytes+space.availableBytes-space.totalBytes/100*budgetReservePercent, minRecordBudgetBytes))
	}
	var deleted []*recordSegment
	for deletedBytes := int64(0); len(r.segments) > 0 && deletedBytes < maxDeletedBytesPerFlush; {
		oldest := r.segments[0]
		isRetained := oldest.LastSlot > pinnedAfter || r.totalBytes <= budgetBytes && getSlotAge(oldest.LastSlot, durableSlot) < r.retention.maxAge
		if isRetained && deletedBytes >= shortage || !r.isDeletable(oldest, neededAfter) {
			break
		}
		deleted, deletedBytes = append(deleted, oldest), deletedBytes+oldest.Bytes
		r.segments, r.compactedSlot, r.totalBytes = r.segments[1:], oldest.LastSlot, r.totalBytes-oldest.Bytes
	}
	var removedPaths []string
	r.freeFiles = slices.DeleteFunc(r.freeFiles, func(free freeRecordFile) bool {
		if !isReusable(free.residueSlot) {
			removedPaths = append(removedPaths, free.path)
		}
		return !isReusable(free.residueSlot)
	})
	maxFreedCount := maxFreeFileCount - len(r.freeFiles)
	r.mutex.Unlock()

	if len(deleted) > 0 && deleted[len(deleted)-1].LastSlot > pinnedAfter {
		r.disk.logger.Warn("the disk is nearly full; deleting slot records that a peer needs to catch up",
			"available_bytes", space.availableBytes, "compacted_slot", deleted[len(deleted)-1].LastSlot)
	}
	if len(deleted) > 0 && deleted[len(deleted)-1].LastSlot > r.bounds.neededAfter {
		if err := r.writeMarker(deleted[len(deleted)-1].LastSlot); err != nil {
			return err
		}
	}
	var freed []*recordSegment
	for _, segment := range deleted {
		removedPaths = append(removedPaths, r.getPath(segment.getIndexName()))
		if len(freed) < maxFreedCount && segment.Bytes <= r.retention.budgetBytes && isReusable(segment.residueSlot) {
			freed = append(freed, segment)
		} else {
			removedPaths = append(removedPaths, r.getPath(segment.getFileName()))
		}
	}
	for _, path := range removedPaths {
		if err := r.disk.Remove(path); err != nil {
			return err
		}
	}
	return r.addFreeFiles(freed)
}

func (r *recordStore) addFreeFiles(segments []*recordSegment) error {
	for _, segment := range segments {
		path := r.getPath(segment.getFileName())
		// The old name must be durably gone before the contents change.
		if err := r.disk.renameDurably(path, path+".free"); err != nil {
			return err
		}
		r.mutex.Lock()
		r.freeFiles = append(r.freeFiles, freeRecordFile{path + ".free", segment.residueSlot})
		r.mutex.Unlock()
	}
	return nil
}

func (r *recordStore) takeFreeFile() (free freeRecordFile, ok bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if ok = len(r.freeFiles) > 0; ok {
		free, r.freeFiles = r.freeFiles[0], r.freeFiles[1:]
	}
	return free, ok
}

// getOldestSlot returns a slot, at most appliedSlot, that no byte of a record file is older than.
func (r *recordStore) getOldestSlot(appliedSlot state.Slot) state.Slot {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	oldest := appliedSlot
	for _, segment := range r.segments {
		oldest = min(oldest, segment.residueSlot)
	}
	for _, free := range r.freeFiles {
		oldest = min(oldest, free.residueSlot)
	}
	return oldest
}
