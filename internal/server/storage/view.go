package storage

import (
	"bytes"
	"cmp"
	"context"
	"errors"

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
	closed   bool
}

// pinState is called by the flusher when Pebble holds exactly the view's state.
func (v *View) pinState() {
	v.engine.viewMutex.Lock()
	defer v.engine.viewMutex.Unlock()
	if !v.closed {
		v.snapshot = v.engine.database.NewSnapshot()
		v.engine.views[v] = struct{}{}
	}
}

// GetSlot returns the slot of the view.
func (v *View) GetSlot() state.Slot { return v.job.metadata.AppliedSlot }

// ComputeChecksum returns a hash of the entries, equal on all replicas of a group at the same slot.
func (v *View) ComputeChecksum(ctx context.Context) (uint64, error) {
	digest := xxhash.New()
	var encoded []byte
	for space, start := range [spaceCount]string{state.ResultSpace: string(v.job.metadata.ResultsExpireBefore)} {
		err := v.visitSpace(ctx, state.Space(space), start, func(rows []txn.Row) error {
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

// VisitRows calls visit with successive batches of the DataSpace rows in key
// order. A batch ends with the row that takes it to 1 MiB.
func (v *View) VisitRows(ctx context.Context, visit func([]txn.Row) error) error {
	return v.visitSpace(ctx, state.DataSpace, "", visit)
}

// VisitRequestIDs calls visit with the request ID of each stored result, in any order.
func (v *View) VisitRequestIDs(ctx context.Context, visit func(txn.RequestID)) error {
	return v.visitSpace(ctx, state.ResultSpace, "", func(rows []txn.Row) error {
		for _, row := range rows {
			visit(txn.RequestID([]byte(row.Key)))
		}
		return nil
	})
}

func (v *View) visitSpace(ctx context.Context, space state.Space, start string, visit func([]txn.Row) error) error {
	if err := v.engine.waitForJob(ctx, v.job); err != nil {
		return err
	}
	for ctx.Err() == nil {
		var rows []txn.Row
		err := v.store.useSameEngine(v.engine, func() (err error) {
			if v.closed {
				return errClosed
			}
			rows, err = v.readRows(space, start)
			return v.engine.disk.recordFailure(err)
		})
		if err != nil || len(rows) == 0 {
			return err
		}
		start = rows[len(rows)-1].Key + "\x00"
		if err := visit(rows); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (v *View) readRows(space state.Space, start string) (rows []txn.Row, err error) {
	iterator, err := v.snapshot.NewIter(&pebble.IterOptions{
		LowerBound: appendDatabaseKey(nil, space, start), UpperBound: []byte{getSpacePrefix(space) + 1},
	})
	if err != nil {
		return nil, err
	}
	byteCount := 0
	for iterator.First(); iterator.Valid() && byteCount < viewBatchBytes && err == nil; iterator.Next() {
		next := txn.Row{Key: string(iterator.Key()[1:])}
		next.Version, next.Value, err = readIteratorValue(iterator)
		next.Value = bytes.Clone(next.Value)
		rows = append(rows, next)
		byteCount += len(next.Key) + len(next.Value) + viewRowOverheadBytes
	}
	return rows, cmp.Or(err, iterator.Close())
}

// Close releases the view. It may be called more than once.
func (v *View) Close() {
	// An engine that is closed has already released its views.
	_ = v.store.useSameEngine(v.engine, func() error {
		v.engine.viewMutex.Lock()
		defer v.engine.viewMutex.Unlock()
		v.closed = true
		if _, pinned := v.engine.views[v]; !pinned {
			return nil
		}
		delete(v.engine.views, v)
		return v.engine.disk.recordFailure(v.snapshot.Close())
	})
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
