package storage

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/forestamp/forestamp/internal/server/storage/background"
	"github.com/forestamp/forestamp/internal/server/storage/cache"
	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/pacing"
	"github.com/forestamp/forestamp/internal/server/storage/rows"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/server/storage/space"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

// viewBatchBytes is the size at which a batch of VisitRows ends, counting viewRowOverheadBytes per row.
const (
	viewBatchBytes       = 1 << 20
	viewRowOverheadBytes = 32
)

var errStoreReplaced = errors.New("the store was replaced by a snapshot")

// View is the immutable state as of one slot. Its methods may run concurrently
// with one another, but not with Close.
type View struct {
	store  *Store
	engine *engine
	job    *flushJob // The view is readable once this job is done.
	readAt atomic.Pointer[time.Time]
	// isSnapshot is set once a peer may copy the view.
	isSnapshot atomic.Bool

	// Guarded by engine.viewMutex.
	snapshot  *pebble.Snapshot
	pin       rows.Pin
	pinnedAt  time.Time
	liveBytes int64 // Of the row files at pinnedAt.
	closed    bool
}

// pinState is called by the flusher when Pebble holds exactly the view's state.
func (v *View) pinState() {
	v.engine.viewMutex.Lock()
	defer v.engine.viewMutex.Unlock()
	if !v.closed {
		v.pin, v.pinnedAt = v.engine.rows.PinFilesBelow(v.engine.rows.GetNextNumber()), time.Now()
		v.snapshot, v.liveBytes = v.engine.database.NewSnapshot(), v.engine.rows.GetTotals().LiveBytes
		v.engine.views[v] = struct{}{}
	}
}

// WaitForFlush makes the view readable without waiting for the periodic flush.
func (v *View) WaitForFlush(ctx context.Context) error {
	select {
	case <-v.job.done:
	default:
		background.SendSignal(v.engine.flushRequested)
	}
	return v.engine.waitForJob(ctx, v.job)
}

// GetSlot returns the slot of the view.
func (v *View) GetSlot() state.Slot { return v.job.metadata.AppliedSlot }

// IsReleaseRequired reports whether a backup or a snapshot must close its view, which pins row files: while a write waits for space,
// or if the disk is low on space, the view is not being read, and it keeps replaced rows beyond the limit. It never waits for the disk.
func (v *View) IsReleaseRequired() bool {
	e := v.engine
	if diskState, readAt := e.disk.Space.GetState(), v.readAt.Load(); diskState != space.Low || readAt != nil && time.Since(*readAt) < longViewAge {
		return diskState == space.Exhausted
	}
	e.viewMutex.Lock()
	numberLimit, pinnedBytes := v.pin.NumberLimit, v.liveBytes
	e.viewMutex.Unlock()
	liveBytes, _ := rows.SumUsage(slices.DeleteFunc(e.rows.ListUsage(), func(usage *rows.Usage) bool { return usage.File.Number >= numberLimit }))
	return pinnedBytes-liveBytes > e.disk.MeasureSpace(e.directory).GetPinLimit()
}

// newIterator marks the view as being read.
func (v *View) newIterator(options *pebble.IterOptions) (*pebble.Iterator, error) {
	v.readAt.Store(new(time.Now()))
	return v.snapshot.NewIter(options)
}

// minViewBytesPerSecond is the rate of a backup or a checksum on a congested disk. It bounds the time for which their view pins garbage.
const minViewBytesPerSecond = 16 << 20

// NewFlow returns the Flow for one reader of the view. maxBytesPerSecond is 0 for no limit.
func (v *View) NewFlow(maxBytesPerSecond float64) *pacing.Flow {
	maxBytesPerSecond = cmp.Or(maxBytesPerSecond, pacing.Unlimited)
	return v.engine.disk.Pacer.NewFlow(pacing.Bounds{Min: min(maxBytesPerSecond, minViewBytesPerSecond), Max: maxBytesPerSecond})
}

// VisitRows calls visit with successive batches of the DataSpace rows, ordered by
// shard and then by key. A batch ends with the row that takes it to 1 MiB.
func (v *View) VisitRows(ctx context.Context, visit func([]txn.Row) error) error {
	return v.VisitShards(ctx, state.DataSpace, 0, v.engine.keys.ShardCount, visit)
}

// VisitRequestIDs calls visit with the request ID of each unexpired result, in any order.
func (v *View) VisitRequestIDs(ctx context.Context, visit func(txn.RequestID)) error {
	return v.VisitShards(ctx, state.ResultSpace, 0, v.engine.keys.ShardCount, func(rows []txn.Row) error {
		for _, row := range rows {
			visit(txn.RequestID([]byte(row.Key)))
		}
		return nil
	})
}

// VisitShards is like VisitRows for the shards in [firstShard, endShard) of
// DataSpace or ResultSpace. It omits the expired results.
func (v *View) VisitShards(ctx context.Context, space state.Space, firstShard, endShard int, visit func([]txn.Row) error) error {
	if err := v.WaitForFlush(ctx); err != nil {
		return err
	}
	for position := []byte{schema.GetSpacePrefix(space)}; position != nil && ctx.Err() == nil; {
		var rows []txn.Row
		err := v.store.useSameEngine(v.engine, func() (err error) {
			if v.closed {
				return disk.ErrClosed
			}
			rows, position, err = v.readRows(position, firstShard, endShard)
			return v.engine.disk.RecordFailure(err)
		})
		if err == nil && len(rows) > 0 {
			err = visit(rows)
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

// getShardBounds confines an iterator of DataSpace to [firstShard, endShard). A seek would
// otherwise step over the deleted and later entries of all shards up to the next visible row.
func getShardBounds(start []byte, firstShard, endShard int) *pebble.IterOptions {
	options := &pebble.IterOptions{LowerBound: start, UpperBound: []byte{start[0] + 1}}
	if start[0] == schema.DataPrefix && firstShard < endShard && endShard <= schema.MaxShardCount {
		options.UpperBound = schema.GetPrefixEnd(schema.AppendShard([]byte{schema.DataPrefix}, endShard-1))
		if len(start) == 1 {
			options.LowerBound = schema.AppendShard([]byte{schema.DataPrefix}, firstShard)
		}
	}
	return options
}

// readRows returns one batch from the Pebble key start on, and the start of the next or nil.
func (v *View) readRows(start []byte, firstShard, endShard int) (batch []txn.Row, next []byte, err error) {
	iterator, err := v.newIterator(getShardBounds(start, firstShard, endShard))
	if err != nil {
		return nil, nil, err
	}
	copier := cache.NewValueCopier(viewBatchBytes / viewRowOverheadBytes)
	next, err = v.engine.rows.LoadRows(func(yield func(key, stored []byte) bool) {
		for iterator.First(); iterator.Valid(); {
			// The shards are one range in DataSpace, and one in each period of ResultSpace.
			switch key := iterator.Key(); {
			case schema.GetKeyShard(key) < firstShard:
				iterator.SeekGE(schema.AppendShard(bytes.Clone(schema.GetSection(key)), firstShard))
			case schema.GetKeyShard(key) >= endShard:
				iterator.SeekGE(schema.GetPrefixEnd(bytes.Clone(schema.GetSection(key))))
			case v.isExpiredResult(key), rows.YieldIteratorRow(iterator, yield):
				iterator.Next()
			default:
				return
			}
		}
	}, math.MaxInt, viewBatchBytes, func(key, stored []byte) (int, error) {
		r, err := decodeRow(key, stored, copier)
		batch = append(batch, r)
		return len(r.Key) + len(r.Value) + viewRowOverheadBytes, err
	})
	return batch, next, cmp.Or(err, iterator.Close())
}

// Close releases the view. It may be called more than once.
func (v *View) Close() {
	// An engine that is closed has already released its views.
	_ = v.store.useSameEngine(v.engine, func() error {
		v.releaseState()
		return nil
	})
}

// releaseState is Close for a caller that keeps the engine open.
func (v *View) releaseState() {
	v.engine.viewMutex.Lock()
	defer v.engine.viewMutex.Unlock()
	v.closed = true
	if _, pinned := v.engine.views[v]; pinned {
		delete(v.engine.views, v)
		v.engine.rows.ReleasePin(v.pin)
		_ = v.engine.disk.RecordFailure(v.snapshot.Close())
	}
}

// useSameEngine is like useEngine, but fails if the engine is no longer expected.
func (s *Store) useSameEngine(expected *engine, operation func() error) error {
	return s.useEngine(func(e *engine) error {
		if e != expected {
			return errStoreReplaced
		}
		return operation()
	})
}
