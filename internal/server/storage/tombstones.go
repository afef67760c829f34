package storage

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/forestamp/forestamp/internal/server/storage/background"
	"github.com/forestamp/forestamp/internal/state"
)

const (
	// minGapStepCount deleted versions between two rows are worth a range deletion.
	minGapStepCount = 256
	// A range read may take stepsPerRow steps for each row that it returns, over the versions in several levels.
	stepsPerRow = 4
	// maxSparseRangeCount ranges wait for runGapDeleter. Further ones are reported by a later read.
	maxSparseRangeCount = 16
)

func getStepCount(iterator *pebble.Iterator) int {
	stats := iterator.Stats()
	return stats.ForwardStepCount[pebble.InternalIterCall] + stats.ReverseStepCount[pebble.InternalIterCall]
}

// reportSparseRange queues the keys that the iterator of a range read has passed, if most of them were
// deleted in Pebble. Each unflushed row may hide one that is not.
func (e *engine) reportSparseRange(iterator *pebble.Iterator, bounds pebble.KeyRange, read *state.RangeRead, unflushedCount int) {
	if getStepCount(iterator) < minGapStepCount+stepsPerRow*len(read.Rows)+unflushedCount {
		return
	}
	if iterator.Valid() && read.Reverse {
		bounds.Start = bytes.Clone(iterator.Key())
	} else if iterator.Valid() {
		bounds.End = bytes.Clone(iterator.Key())
	}
	select {
	case e.sparseRanges <- bounds:
	default:
	}
}

// runGapDeleter covers long runs of tombstones with range deletions, as a partition
// that is used as a queue has them at one end. That changes no entry. A read
// skips the range in one step, and Pebble drops the covered data early.
func (e *engine) runGapDeleter() {
	for background.WaitUnlessStopping(minFlushGap, e.stopping) {
		select {
		case <-e.stopping:
		case sparse := <-e.sparseRanges:
			if err := e.deleteGaps(sparse); err != nil {
				_ = e.disk.RecordFailure(fmt.Errorf("delete a range of tombstones: %w", err))
				return
			}
		}
	}
}

func (e *engine) deleteGaps(bounds pebble.KeyRange) error {
	e.database.WaitForCompactions()
	// No flush may add a key to a gap between the search and the deletion.
	e.flushMutex.Lock()
	defer e.flushMutex.Unlock()
	iterator, err := e.database.NewIter(&pebble.IterOptions{LowerBound: bounds.Start, UpperBound: bounds.End})
	if err != nil {
		return err
	}
	var gaps []pebble.KeyRange
	start, previousStepCount := bytes.Clone(bounds.Start), 0
	for valid := iterator.First(); ; valid = iterator.Next() {
		end, stepCount := bounds.End, getStepCount(iterator)
		if valid {
			end = iterator.Key()
		}
		if stepCount-previousStepCount >= minGapStepCount && bytes.Compare(start, end) < 0 {
			gaps = append(gaps, pebble.KeyRange{Start: bytes.Clone(start), End: bytes.Clone(end)})
		}
		if !valid {
			break
		}
		start, previousStepCount = append(append(start[:0], end...), 0), stepCount
	}
	if err := cmp.Or(iterator.Error(), iterator.Close()); err != nil || len(gaps) == 0 {
		return err
	}
	return e.ingestTables(func(tables *tableSetWriter) error { return tables.writeRangeDeletions(gaps...) })
}
