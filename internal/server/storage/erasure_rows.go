package storage

import (
	"cmp"
	"context"
	"slices"

	"github.com/forestamp/forestamp/internal/state"
)

// An erasure pass also merges the files that have under an eighth of the usual size, if there are more than maxSmallFileCount.
const maxSmallFileCount = 16

// finishRowFiles returns a file number below which all files are finished. The
// later ones receive no row that was durably replaced before the call.
func (e *engine) finishRowFiles() (uint64, error) {
	e.collectionMutex.Lock()
	defer e.collectionMutex.Unlock()
	e.flushMutex.Lock()
	defer e.flushMutex.Unlock()
	return e.rows.getNextNumber(), e.flushedRows.finishAllFiles()
}

// eraseRows replaces the files below numberLimit that hold any garbage. It fails with
// errNoCompactionSpace if one still does not fit when the pass after that of passSlot is due.
func (e *engine) eraseRows(ctx context.Context, numberLimit uint64, passSlot state.Slot) error {
	c, err := e.collectGarbage(ctx, nil)
	if err != nil {
		return err
	}
	var pending, small []*fileUsage
	for number, usage := range c.usages {
		if number >= numberLimit || !usage.isFinished { // A restart may reuse the numbers of deleted files.
			continue
		}
		if hasGarbage, err := e.rows.checkHasGarbage(usage); err != nil {
			return err
		} else if hasGarbage {
			pending = append(pending, usage)
		} else if usage.totalBytes < int64(e.rows.getMaxPageCount())*rowPageBytes/8 {
			small = append(small, usage)
		}
	}
	if len(small) > maxSmallFileCount {
		pending = append(pending, small...)
	}
	slices.SortFunc(pending, func(a, b *fileUsage) int { return cmp.Compare(a.liveRowBytes, b.liveRowBytes) })
	for len(pending) > 0 || e.rows.hasRetiredFileBelow(numberLimit) {
		pendingCount := len(pending)
		if pending, err = e.collectPendingFiles(ctx, pending); err != nil {
			return err
		}
		if pendingCount > 0 && len(pending) == pendingCount && getSlotAge(passSlot, state.Slot(e.durableSlot.Load())) >= e.options.getErasurePeriod() {
			return errNoCompactionSpace
		}
		if len(pending) == pendingCount && !waitUnlessStopping(min(collectionCheckInterval, e.options.FlushInterval), e.stopping) {
			return context.Canceled
		}
	}
	return nil
}

// collectPendingFiles collects as many of pending as one collection may copy, and returns those that are not yet retired.
func (e *engine) collectPendingFiles(ctx context.Context, pending []*fileUsage) ([]*fileUsage, error) {
	var victims []*rowFile
	liveBytes, garbageBytes := sumUsage(e.rows.listUsage())
	maxGarbageBytes, collectedBytes := e.getGarbageLimits(liveBytes, e.disk.measureSpace(e.directory))
	// The files stay within the size at which ordinary collections peak.
	remainingBytes := max(maxGarbageBytes+3*collectedBytes-garbageBytes, collectedBytes)
	for index := 0; index < len(pending) && remainingBytes > 0; index++ {
		victims, remainingBytes = append(victims, pending[index].file), remainingBytes-pending[index].getLiveBytes()
	}
	if len(victims) == 0 {
		return nil, nil
	}
	_, err := e.collectGarbage(ctx, victims)
	e.rows.mutex.Lock()
	defer e.rows.mutex.Unlock()
	return slices.DeleteFunc(pending, func(usage *fileUsage) bool { return usage.file.state == fileRetired }), err
}

// checkHasGarbage compares a finished file's rows, whose size is in its last page, with those that a collection has counted.
func (r *rowFiles) checkHasGarbage(usage *fileUsage) (bool, error) {
	if usage.liveRowBytes == 0 { // It is retired.
		return false, nil
	}
	var page []byte
	payload, err := r.readPayload(pageRange{fileID(usage.file.number), int(usage.totalBytes/rowPageBytes) - 1, 1}, &page)
	if payload.checksumError != nil || usage.file.hasPartialPage { // A crash has left pages that were never synced.
		return true, nil
	}
	return err == nil && len(payload.data) > 0 && int64(byteOrder.Uint32(page[pageRowBytesOffset:])) != usage.liveRowBytes, err
}
