package storage

import (
	"cmp"
	"context"
	"slices"

	"github.com/forestamp/forestamp/internal/server/storage/background"
	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/records"
	"github.com/forestamp/forestamp/internal/server/storage/rows"
	"github.com/forestamp/forestamp/internal/state"
)

// finishRowFiles returns a file number below which all files are finished. The
// later ones receive no row that was durably replaced before the call.
func (e *engine) finishRowFiles() (uint64, error) {
	e.collectionMutex.Lock()
	defer e.collectionMutex.Unlock()
	e.flushMutex.Lock()
	defer e.flushMutex.Unlock()
	return e.rows.GetNextNumber(), e.flushedRows.FinishAllFiles()
}

// eraseRows replaces the files below numberLimit that hold any garbage. It fails with
// disk.ErrNoCompactionSpace if one still does not fit when the pass after that of passSlot is due.
func (e *engine) eraseRows(ctx context.Context, numberLimit uint64, passSlot state.Slot) error {
	c, err := e.eraseIndexedKeys(ctx)
	if err != nil {
		return err
	}
	var pending, clean []*rows.Usage
	for number, usage := range c.usages {
		if number >= numberLimit || !usage.IsFinished { // A restart may reuse the numbers of deleted files.
			continue
		}
		if hasGarbage, err := e.rows.CheckHasGarbage(usage); err != nil {
			return err
		} else if hasGarbage {
			pending = append(pending, usage)
		} else {
			clean = append(clean, usage)
		}
	}
	pending = append(pending, e.selectMergedFiles(clean)...)
	slices.SortFunc(pending, func(a, b *rows.Usage) int { return cmp.Compare(a.LiveRowBytes, b.LiveRowBytes) })
	for len(pending) > 0 || e.rows.HasRetiredFileBelow(numberLimit) {
		pendingCount := len(pending)
		if pending, err = e.collectPendingFiles(ctx, pending); err != nil {
			return err
		}
		if pendingCount > 0 && len(pending) == pendingCount && records.GetSlotAge(passSlot, state.Slot(e.durableSlot.Load())) >= e.options.getErasurePeriod() {
			return disk.ErrNoCompactionSpace
		}
		if len(pending) == pendingCount && !background.WaitUnlessStopping(min(collectionCheckInterval, e.options.FlushInterval), e.stopping) {
			return context.Canceled
		}
	}
	return nil
}

// collectPendingFiles collects as many of pending as one collection may copy, and returns those that are not yet retired.
func (e *engine) collectPendingFiles(ctx context.Context, pending []*rows.Usage) ([]*rows.Usage, error) {
	var victims []*rows.File
	totals := e.rows.GetTotals()
	maxGarbageBytes, collectedBytes := e.getGarbageLimits(totals.LiveBytes, e.disk.MeasureSpace(e.directory))
	// The files stay within the size at which ordinary collections peak.
	remainingBytes := max(maxGarbageBytes+3*collectedBytes-totals.GarbageBytes, collectedBytes)
	for index := 0; index < len(pending) && remainingBytes > 0; index++ {
		victims, remainingBytes = append(victims, pending[index].File), remainingBytes-pending[index].GetLiveBytes()
	}
	if len(victims) == 0 {
		return nil, nil
	}
	_, err := e.runCollection(ctx, victims, purposeRowErasure)
	return slices.DeleteFunc(pending, func(usage *rows.Usage) bool { return e.rows.IsRetired(usage.File) }), err
}
