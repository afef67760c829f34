package storage

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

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

	// Guarded by engine.viewMutex.
	snapshot *pebble.Snapshot
	pin      rowPin
	pinnedAt time.Time
	closed   bool
}

// pinState is called by the flusher when Pebble holds exactly the view's state.
func (v *View) pinState() {
	v.engine.viewMutex.Lock()
	defer v.engine.viewMutex.Unlock()
	if !v.closed {
		v.pin, v.pinnedAt = v.engine.rows.pinFilesBelow(v.engine.rows.getNextNumber()), time.Now()
		v.snapshot = v.engine.database.NewSnapshot()
		v.engine.views[v] = struct{}{}
	}
}

// WaitForFlush makes the view readable without waiting for the periodic flush.
func (v *View) WaitForFlush(ctx context.Context) error {
	select {
	case <-v.job.done:
	default:
		sendSignal(v.engine.flushRequested)
	}
	return v.engine.waitForJob(ctx, v.job)
}

// GetSlot returns the slot of the view.
func (v *View) GetSlot() state.Slot { return v.job.metadata.AppliedSlot }

// IsReleaseRequired reports whether a write waits for disk space. A backup or a snapshot must then close
// its view, which pins row files. A disk that is only low on space keeps them. It never blocks.
func (v *View) IsReleaseRequired() bool {
	return v.engine.disk.blockedWriterCount.Load() > 0 || v.engine.viewWaiterCount.Load() > 0
}

// ComputeChecksum returns a hash of the entries, equal on all replicas of a group at the same slot.
func (v *View) ComputeChecksum(ctx context.Context) (uint64, error) {
	return v.ComputeShardChecksum(ctx, 0, v.engine.keys.shardCount)
}

// ComputeShardChecksum is like ComputeChecksum for the shards in [firstShard, endShard).
func (v *View) ComputeShardChecksum(ctx context.Context, firstShard, endShard int) (uint64, error) {
	digest := xxhash.New()
	var encoded []byte
	for space := range state.Space(spaceCount) {
		err := v.VisitShards(ctx, space, firstShard, endShard, func(rows []txn.Row) error {
			encoded = encoded[:0]
			for _, r := range rows {
				encoded = byteOrder.AppendUint64(append(encoded, byte(space)), r.Version)
				encoded = append(byteOrder.AppendUint32(encoded, uint32(len(r.Key))), r.Key...)
				encoded = append(byteOrder.AppendUint32(encoded, uint32(len(r.Value))), r.Value...)
			}
			_, err := digest.Write(encoded)
			return err
		})
		if err != nil {
			return 0, err
		}
	}
	return digest.Sum64(), nil
}

// VisitRows calls visit with successive batches of the DataSpace rows, ordered by
// shard and then by key. A batch ends with the row that takes it to 1 MiB.
func (v *View) VisitRows(ctx context.Context, visit func([]txn.Row) error) error {
	return v.VisitShards(ctx, state.DataSpace, 0, v.engine.keys.shardCount, visit)
}

// VisitRequestIDs calls visit with the request ID of each unexpired result, in any order.
func (v *View) VisitRequestIDs(ctx context.Context, visit func(txn.RequestID)) error {
	return v.VisitShards(ctx, state.ResultSpace, 0, v.engine.keys.shardCount, func(rows []txn.Row) error {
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
	for position := []byte{getSpacePrefix(space)}; position != nil && ctx.Err() == nil; {
		var rows []txn.Row
		err := v.store.useSameEngine(v.engine, func() (err error) {
			if v.closed {
				return errClosed
			}
			rows, position, err = v.readRows(position, firstShard, endShard)
			return v.engine.disk.recordFailure(err)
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
	if start[0] == dataPrefix && firstShard < endShard && endShard <= maxShardCount {
		options.UpperBound = getPrefixEnd(appendShard([]byte{dataPrefix}, endShard-1))
		if len(start) == 1 {
			options.LowerBound = appendShard([]byte{dataPrefix}, firstShard)
		}
	}
	return options
}

// readRows returns one batch from the Pebble key start on, and the start of the next or nil.
func (v *View) readRows(start []byte, firstShard, endShard int) (rows []txn.Row, next []byte, err error) {
	iterator, err := v.snapshot.NewIter(getShardBounds(start, firstShard, endShard))
	if err != nil {
		return nil, nil, err
	}
	copier := newValueCopier(viewBatchBytes / viewRowOverheadBytes)
	next, err = v.engine.rows.loadRows(func(yield func(key, stored []byte) bool) {
		for iterator.First(); iterator.Valid(); {
			// The shards are one range in DataSpace, and one in each period of ResultSpace.
			switch key := iterator.Key(); {
			case getKeyShard(key) < firstShard:
				iterator.SeekGE(appendShard(bytes.Clone(getSection(key)), firstShard))
			case getKeyShard(key) >= endShard:
				iterator.SeekGE(getPrefixEnd(bytes.Clone(getSection(key))))
			case key[0] == resultPrefix && bytes.Compare(getEntryKey(key), v.job.metadata.ResultsExpireBefore) < 0, yieldIteratorRow(iterator, yield):
				iterator.Next()
			default:
				return
			}
		}
	}, math.MaxInt, viewBatchBytes, func(key, stored []byte) (int, error) {
		r, err := decodeRow(key, stored, copier)
		rows = append(rows, r)
		return len(r.Key) + len(r.Value) + viewRowOverheadBytes, err
	})
	return rows, next, cmp.Or(err, iterator.Close())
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
		v.engine.rows.releasePin(v.pin)
		_ = v.engine.disk.recordFailure(v.snapshot.Close())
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
