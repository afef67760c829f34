package records

import (
	"cmp"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/server/storage/space"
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
// Ages are distances from the applied slot, or from that of an outageHold.
type recordRetention struct {
	budgetBytes int64
	maxAge      time.Duration
	// A segment is finished at either of these.
	segmentBytes int64
	segmentAge   time.Duration
	flushBytes   int64 // As space.Sample.GetFlushBytes.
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

func newRecordRetention(options Options, space space.Sample) recordRetention {
	r := recordRetention{
		budgetBytes:   cmp.Or(options.BudgetBytes, space.TotalBytes/100*int64(options.DiskPercent), minRecordBudgetBytes),
		maxAge:        options.MaxAge,
		flushBytes:    space.GetFlushBytes(),
		maxResidueAge: options.MaxResidueAge,
	}
	r.segmentBytes, r.segmentAge = min(max(r.budgetBytes/16, BlockBytes), maxRecordSegmentBytes), r.maxAge/8
	return r
}

func GetSlotAge(slot, appliedSlot state.Slot) time.Duration {
	return appliedSlot.GetEndTime() - slot.GetEndTime()
}

// getOldestResidue returns the residueSlot to assume for a file of an earlier process.
func (r *recordRetention) getOldestResidue(firstSlot state.Slot) state.Slot {
	return state.GetEndedSlot(firstSlot.GetEndTime() - r.maxResidueAge)
}

// GetExpiredSlots returns the slots in (compactedSlot, expiredSlot], which have no record and are past the retention.
func (r *Store) GetExpiredSlots(durable *schema.Metadata, pinnedAfter state.Slot) (compactedSlot, expiredSlot state.Slot) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	expiredSlot, _ = r.getLimits(durable.AppliedSlot)
	expiredSlot = min(expiredSlot, durable.RecordsNeededAfter, pinnedAfter)
	if len(r.segments) > 0 {
		expiredSlot = min(expiredSlot, r.segments[0].FirstSlot-1)
	}
	return r.compactedSlot, expiredSlot
}

// RaiseCompactedSlot takes a slot within the result of GetExpiredSlots.
func (r *Store) RaiseCompactedSlot(slot state.Slot) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.compactedSlot = max(r.compactedSlot, slot)
}

// ApplyBounds deletes what exceeds the retention after the flush of durable. Leases pin the records above pinnedAfter.
func (r *Store) ApplyBounds(durable *schema.Metadata, pinnedAfter state.Slot) error {
	r.deletionMutex.Lock()
	defer r.deletionMutex.Unlock()
	r.bounds = retentionBounds{durable.AppliedSlot, durable.RecordsNeededAfter, pinnedAfter}
	return r.deleteRecords(r.disk.MeasureSpace(r.directory), durable.RecordsNeededAfter)
}

// ReclaimSpace deletes records without a flush, and if necessary those up to unneededSlot that
// the last flush still needed.
func (r *Store) ReclaimSpace(space space.Sample, unneededSlot state.Slot) error {
	r.deletionMutex.Lock()
	defer r.deletionMutex.Unlock()
	if r.closed {
		return nil
	}
	return r.deleteRecords(space, max(r.bounds.neededAfter, unneededSlot))
}

// MakeRoom deletes the records that a shortage would, once byteCount more bytes are written.
func (r *Store) MakeRoom(byteCount int64) error {
	for previousBytes := int64(-1); previousBytes != r.GetTotalBytes(); { // Each call deletes about maxDeletedBytesPerFlush at most.
		space := r.disk.MeasureSpace(r.directory)
		if space.AvailableBytes -= byteCount; space.TotalBytes == 0 || space.GetShortage() <= 0 {
			break
		}
		previousBytes = r.GetTotalBytes()
		if err := r.ReclaimSpace(space, 0); err != nil {
			return err
		}
	}
	return nil
}

// MeasureDeletable returns a sample of the disk and the most that MakeRoom can free, with no deletion between the two.
func (r *Store) MeasureDeletable() (_ space.Sample, deletableBytes int64) {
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
		deletableBytes += r.disk.MeasureTree(free.path)
	}
	return r.disk.MeasureSpace(r.directory), deletableBytes
}

// isDeletable reports whether only the retention or a pin keeps segment. The caller holds both mutexes.
func (r *Store) isDeletable(segment *recordSegment, neededAfter state.Slot) bool {
	return segment.indexed && segment.LastSlot <= min(neededAfter, r.bounds.durableSlot)
}

// deleteRecords deletes the oldest segments while they exceed the retention. It keeps the slots above
// neededAfter, and the pinned ones unless the disk is nearly full. The caller holds deletionMutex.
func (r *Store) deleteRecords(space space.Sample, neededAfter state.Slot) error {
	durableSlot, pinnedAfter, shortage := r.bounds.durableSlot, r.bounds.pinnedAfter, space.GetShortage()
	isReusable := func(residueSlot state.Slot) bool {
		return shortage <= 0 && GetSlotAge(residueSlot, durableSlot) < r.retention.maxResidueAge
	}
	r.mutex.Lock()
	expiredSlot, budgetBytes := r.getLimits(durableSlot)
	if space.TotalBytes > 0 {
		budgetBytes = min(budgetBytes, max(r.totalBytes+space.AvailableBytes-space.TotalBytes/100*budgetReservePercent, minRecordBudgetBytes))
	}
	var deleted []*recordSegment
	for deletedBytes := int64(0); len(r.segments) > 0 && deletedBytes < maxDeletedBytesPerFlush; {
		oldest := r.segments[0]
		isRetained := oldest.LastSlot > pinnedAfter || r.totalBytes <= budgetBytes && oldest.LastSlot > expiredSlot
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
		r.disk.Logger.Warn("the disk is nearly full; deleting slot records that a peer needs to catch up",
			"available_bytes", space.AvailableBytes, "compacted_slot", deleted[len(deleted)-1].LastSlot)
	}
	if len(deleted) > 0 {
		if err := r.writeMarker(deleted[len(deleted)-1].LastSlot); err != nil {
			return err
		}
	}
	var freed []*recordSegment
	for _, segment := range deleted {
		removedPaths = append(removedPaths, r.getPath(getIndexName(segment.RecordExtent)))
		if len(freed) < maxFreedCount && segment.Bytes <= r.retention.budgetBytes && isReusable(segment.residueSlot) {
			freed = append(freed, segment)
		} else {
			removedPaths = append(removedPaths, r.getPath(getFileName(segment.RecordExtent)))
		}
	}
	for _, path := range removedPaths {
		if err := r.disk.Remove(path); err != nil {
			return err
		}
	}
	return r.addFreeFiles(freed)
}

func (r *Store) addFreeFiles(segments []*recordSegment) error {
	for _, segment := range segments {
		path := r.getPath(getFileName(segment.RecordExtent))
		// The old name must be durably gone before the contents change.
		if err := r.disk.RenameDurably(path, path+".free"); err != nil {
			return err
		}
		r.mutex.Lock()
		r.freeFiles = append(r.freeFiles, freeRecordFile{path + ".free", segment.residueSlot})
		r.mutex.Unlock()
	}
	return nil
}

func (r *Store) takeFreeFile() (free freeRecordFile, ok bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if ok = len(r.freeFiles) > 0; ok {
		free, r.freeFiles = r.freeFiles[0], r.freeFiles[1:]
	}
	return free, ok
}

// GetOldestSlot returns a slot, at most appliedSlot, that no byte of a record file is older than.
func (r *Store) GetOldestSlot(appliedSlot state.Slot) state.Slot {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	oldest := appliedSlot
	if len(r.segments) > 0 {
		oldest = min(oldest, r.segments[0].oldestSlot)
	}
	for _, free := range r.freeFiles {
		oldest = min(oldest, free.residueSlot)
	}
	return oldest
}
