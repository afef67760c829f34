package storage

import (
	"context"

	"github.com/forestamp/forestamp/internal/server/storage/cache"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/server/storage/snapshot"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

// ReadRow returns the DataSpace row key. Its Version is 0 if it is absent.
func (v *View) ReadRow(ctx context.Context, key string) (row txn.Row, err error) {
	if err := v.WaitForFlush(ctx); err != nil {
		return row, err
	}
	start := v.engine.keys.AppendKey(nil, state.DataSpace, key)
	chunk, _, err := v.readChunk(nil, schema.KeyRange{Start: start, End: schema.GetSuccessorKey(start)}, spanBytes)
	if err != nil {
		return row, err
	}
	err = snapshot.VisitChunkRows(chunk, func(key, stored []byte) (err error) {
		row, err = decodeRow(key, stored, cache.NewValueCopier(1))
		return err
	})
	return row, err
}
