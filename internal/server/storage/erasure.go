package storage

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/lsm"
	"github.com/forestamp/forestamp/internal/server/storage/records"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/state"
)

// Options.ErasureBound is spent as follows, in quarters. For one quarter, the
// request window, a stored result may repeat the value. After that:
//
//	record files: kept for one quarter, and then reused for at most one more
//	leases:       end one quarter after the peer's last progress, so they keep no later record any longer
//	vote log:     a segment is replaced after one quarter
//	rows, tables: a pass starts every third of the bound and must finish within another
func (o *Options) getErasureQuarter() time.Duration { return o.ErasureBound / 4 }

// getErasurePeriod is less than a third of a bound of a few minutes, of which the removal of an expired result takes a large part.
func (o *Options) getErasurePeriod() time.Duration {
	return min(o.ErasureBound/3, max((o.ErasureBound-o.getErasureQuarter()-o.getResultRemovalDelay())/2, o.getErasureQuarter()))
}

// getErasureRate returns the bytes per second at which rewriting byteCount takes a quarter of a period.
func (o *Options) getErasureRate(byteCount int64) float64 {
	return 4 * float64(byteCount) / o.getErasurePeriod().Seconds()
}

const (
	// A step of a pass is one compaction per level. Close waits for them.
	minErasureStepBytes = 64 << 20
	maxErasureStepBytes = 1 << 30
)

// erasureProgress is durable, so a pass finishes however often the node restarts.
type erasureProgress struct {
	// No table or row file holds a value that was deleted or overwritten up to ErasedSlot.
	ErasedSlot state.Slot `json:"erased_slot"`
	// PassSlot is the durable slot at the start of the last pass.
	PassSlot state.Slot `json:"pass_slot"`
	// NextKey is the position of that pass, or nil if it has finished or was abandoned.
	NextKey []byte `json:"next_key"`
	// The row files below RowFileLimit precede NextKey in that pass. It is 0 once they are done.
	RowFileLimit uint64 `json:"row_file_limit"`
}

// getErasedSlot returns a slot such that no record file or table holds what was
// deleted up to it, or 0 before the first flush.
func (e *engine) getErasedSlot() state.Slot {
	return e.records.GetOldestSlot(state.Slot(e.tablesErasedSlot.Load()))
}

// runEraser rewrites the row files and the tables once per period, because collections and compactions
// never reach one that has little garbage. It is driven by flushes, which an idle node also has.
// mayHoldGarbage states that the store had rows of the current format when it was opened.
func (e *engine) runEraser(ctx context.Context, mayHoldGarbage bool) {
	path, manifestPath := e.disk.PathJoin(e.directory, disk.ErasureFileName), e.disk.PathJoin(e.directory, disk.ManifestFileName)
	var progress erasureProgress
	body, err := e.disk.ReadOptionalFrameFile(path)
	if body != nil {
		err = json.Unmarshal(body, &progress)
	} else if err == nil && mayHoldGarbage {
		// Unless the store is a snapshot that was just installed, the file is lost, and a pass is due.
		var isNew bool
		if isNew, err = e.disk.CheckExists(manifestPath); !isNew {
			progress.ErasedSlot = 1
		}
	}
	for err == nil && ctx.Err() == nil {
		e.tablesErasedSlot.Store(uint64(progress.ErasedSlot))
		var hasAdvanced bool
		if hasAdvanced, err = e.advanceErasure(ctx, &progress); err == nil && hasAdvanced {
			if body, err = json.Marshal(progress); err == nil {
				err = e.disk.WriteFrameFile(path, body)
			}
			if err == nil {
				err = e.disk.RemoveAll(manifestPath)
			}
		} else if err == nil {
			select {
			case <-e.flushed:
			case <-ctx.Done():
			}
		}
	}
	if ctx.Err() == nil {
		_ = e.disk.RecordFailure(fmt.Errorf("erase deleted values: %w", err))
	}
}

// advanceErasure takes the next step, and reports whether one was due.
func (e *engine) advanceErasure(ctx context.Context, progress *erasureProgress) (bool, error) {
	durableSlot, period := state.Slot(e.durableSlot.Load()), e.options.getErasurePeriod()
	switch {
	case progress.ErasedSlot == 0:
		// The jitter keeps the replicas of a group from compacting together.
		progress.ErasedSlot, progress.PassSlot = durableSlot, state.GetEndedSlot(durableSlot.GetEndTime()-rand.N(period/2))
		return durableSlot > 0, nil
	case progress.NextKey == nil:
		if records.GetSlotAge(progress.PassSlot, durableSlot) < period {
			return false, nil
		}
		progress.PassSlot, progress.NextKey = durableSlot, schema.MetadataKey
		var err error
		progress.RowFileLimit, err = e.finishRowFiles()
		return true, err
	case e.hasViewBefore(progress.PassSlot): // Compactions would keep its values.
		return false, nil
	case progress.RowFileLimit > 0:
		numberLimit := progress.RowFileLimit
		progress.RowFileLimit = 0
		err := e.eraseRows(ctx, numberLimit, progress.PassSlot)
		if errors.Is(err, disk.ErrNoCompactionSpace) { // The files of the next pass may need less space.
			progress.NextKey, err = nil, nil
		}
		return true, err
	}
	deadline := time.Now().Add(period/2 - records.GetSlotAge(progress.PassSlot, durableSlot))
	end, err := e.rewriteFirstTables(ctx, schema.KeyRange{Start: progress.NextKey, End: schema.ReplicatedKeys.End}, deadline)
	if errors.Is(err, disk.ErrNoCompactionSpace) && schema.DataKeys.ContainsKey(progress.NextKey) {
		err = e.replaceTables(ctx, schema.KeyRange{Start: progress.NextKey, End: end})
	}
	if errors.Is(err, disk.ErrNoCompactionSpace) {
		if records.GetSlotAge(progress.PassSlot, durableSlot) >= period { // The next pass is due, and its row files need less space.
			progress.NextKey = nil
		}
		return progress.NextKey == nil, nil
	}
	if progress.NextKey = end; bytes.Equal(end, schema.ReplicatedKeys.End) {
		progress.ErasedSlot, progress.NextKey = progress.PassSlot, nil
	}
	return true, err
}

// replaceTables is rewriteTables for DataSpace on a nearly full disk: it needs room for one table at a time.
// It fails with disk.ErrNoCompactionSpace if a range remains.
func (e *engine) replaceTables(ctx context.Context, keys schema.KeyRange) error {
	ranges, err := e.database.ListTableRanges(keys)
	for ; err == nil && len(ranges) > 0; ranges = ranges[1:] {
		e.shrinkMutex.Lock()
		if err = cmp.Or(ctx.Err(), e.disk.CheckCompactionSpace(e.directory)); err == nil {
			err = e.replaceRange(ctx, ranges[0])
		}
		e.shrinkMutex.Unlock()
	}
	return err
}

// rewriteFirstTables applies rewriteTables to one step's share of keys, and returns the end of that.
func (e *engine) rewriteFirstTables(ctx context.Context, keys schema.KeyRange, deadline time.Time) ([]byte, error) {
	ranges, err := e.database.SplitKeys(e.keys.ShardCount, 0, func(totalBytes int64) int64 {
		return min(max(totalBytes/256, minErasureStepBytes), maxErasureStepBytes)
	})
	if err != nil {
		return nil, err
	}
	if index := slices.IndexFunc(ranges, func(r lsm.SizedRange) bool { return r.ContainsKey(keys.Start) }); index < 0 {
		keys.End = schema.ReplicatedKeys.Start
	} else if keys.ContainsKey(ranges[index].End) {
		keys.End = ranges[index].End
	}
	return keys.End, e.rewriteTables(ctx, keys, deadline)
}

func (e *engine) hasViewBefore(slot state.Slot) bool {
	e.viewMutex.Lock()
	defer e.viewMutex.Unlock()
	for view := range e.views {
		if view.GetSlot() < slot {
			return true
		}
	}
	return false
}

// rewriteTables merges all tables in keys into the bottom level, unless they hold only live values and have checksums. deadline is that of CompactRange.
func (e *engine) rewriteTables(ctx context.Context, keys schema.KeyRange, deadline time.Time) error {
	// Compact descends to one level below the last that holds tables of the range.
	for range lsm.BottomLevel + 1 {
		levels, err := e.database.SSTables(pebble.WithKeyRangeFilter(keys.Start, keys.End))
		if err := cmp.Or(err, ctx.Err(), e.disk.CheckCompactionSpace(e.directory)); err != nil {
			return err
		}
		// Pebble zeroes the sequence number of a key that has no older version and no tombstone.
		if len(slices.Concat(levels[:lsm.BottomLevel]...)) == 0 &&
			!slices.ContainsFunc(levels[lsm.BottomLevel], func(table pebble.SSTableInfo) bool { return table.LargestSeqNum > 0 || table.Virtual }) {
			if unverified, err := e.listUnverifiedTables(ctx, levels[lsm.BottomLevel]); err != nil || len(unverified) == 0 {
				return err
			}
		}
		if err := e.ingestEmptySpan(ctx, keys); err != nil {
			return err
		}
		if err := e.database.CompactRange(ctx, keys, deadline); err != nil || len(levels[lsm.BottomLevel]) > 0 {
			return err
		}
	}
	return nil
}

// ingestEmptySpan adds a table that overlaps all of keys and changes nothing: it deletes
// Pebble range keys, of which the store has none. Without it Compact would skip a bottom
// table with nothing above it, or move a table whole, with the versions that a View once pinned.
func (e *engine) ingestEmptySpan(ctx context.Context, keys schema.KeyRange) error {
	e.flushMutex.Lock()
	defer e.flushMutex.Unlock()
	path := e.getScratchPath("erasure.sst")
	file, err := e.disk.CreateBulkFile(path)
	if err != nil {
		return err
	}
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), e.database.GetWriterOptions(0))
	if err := cmp.Or(writer.RangeKeyDelete(keys.Start, keys.End), writer.Close()); err != nil {
		return err
	}
	return e.database.Ingest(ctx, []string{path})
}
