package storage

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/forestamp/forestamp/internal/protocol/placement"
	"github.com/forestamp/forestamp/internal/server/storage/rows"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

// A page ends once the examined keys have maxListedBytes, or the values that the index holds for them maxExaminedValueBytes.
const maxListedBytes, maxExaminedValueBytes = 2 << 20, 32 << 20

// maxVersionReadCount bounds the rows that a listing holds in memory.
const maxVersionReadCount = 16

// ListKeys answers request from the ordered index. It returns nil while the store
// has not resolved request.ResolvedSlot. The first listing for that slot flushes the store.
func (s *Store) ListKeys(request *placement.KeyRequest) (page *placement.KeyPage, err error) {
	if prefix := schema.GetSpacePrefix(request.Space); len(request.Shards) == 0 || request.Start != "" && request.Start[0] != prefix {
		return nil, fmt.Errorf("listing has %d shards and the start %.40q, expected at least one and the prefix %d", len(request.Shards), request.Start, prefix)
	}
	err = s.useEngine(func(e *engine) error {
		isResolved, err := e.flushResolvedSlot(request.ResolvedSlot)
		if isResolved && err == nil {
			if page, err = e.listKeys(request); err == nil && request.Space == state.DataSpace {
				err = e.omitMirroredRows(request, page)
			}
			err = e.disk.RecordFailure(err)
		}
		return err
	})
	return page, err
}

// flushResolvedSlot reports whether all attempts up to slot are resolved. If so, the ordered index then has their effects.
func (e *engine) flushResolvedSlot(slot state.Slot) (isResolved bool, _ error) {
	if state.Slot(e.listableSlot.Load()) >= slot {
		return true, nil
	}
	isResolved = state.Slot(e.appliedSlot.Load()) >= slot
	err := e.visitDeferred(0, slot, nil, func(entry state.Entry) bool {
		isResolved = isResolved && entry.Version != state.DeferredPending
		return isResolved
	})
	if err != nil || !isResolved {
		return false, e.disk.RecordFailure(err)
	}
	if err = e.flushBatches(); err == nil {
		e.listableSlot.Store(uint64(slot))
	}
	return err == nil, err
}

func (e *engine) listKeys(request *placement.KeyRequest) (*placement.KeyPage, error) {
	defer e.database.Iterators.ReleaseMemory(e.database.Iterators.AcquireMemory())
	prefix := schema.GetSpacePrefix(request.Space)
	iterator, err := e.database.NewIter(&pebble.IterOptions{LowerBound: []byte{prefix}, UpperBound: []byte{prefix + 1}})
	if err != nil {
		return nil, err
	}
	page, byteCount, valueBytes := new(placement.KeyPage), 0, 0
	for iterator.SeekGE([]byte(request.Start)); iterator.Valid() && page.Next == "" && err == nil; {
		// The shards are in one section of DataSpace, and in one for each period of ResultSpace.
		key := iterator.Key()
		switch index, isListed := slices.BinarySearch(request.Shards, schema.GetKeyShard(key)); {
		case index == len(request.Shards):
			iterator.SeekGE(schema.GetPrefixEnd(bytes.Clone(schema.GetSection(key))))
		case !isListed:
			iterator.SeekGE(schema.AppendShard(bytes.Clone(schema.GetSection(key)), request.Shards[index]))
		case len(page.Keys) >= max(request.MaxCount, 1) || byteCount >= maxListedBytes || valueBytes >= maxExaminedValueBytes:
			page.Next = string(key)
		default:
			value := iterator.LazyValue()
			byteCount, valueBytes, err = byteCount+len(key), valueBytes+value.Len(), listKey(page, request, iterator)
			iterator.Next()
		}
	}
	return page, cmp.Or(err, iterator.Close())
}

// omitMirroredRows removes the keys that precede the first row of page which is not mirrored. Only a row has its version, so
// the others stay unread. Each page thus passes an older row, of which there are finitely many, or needs no copy of a row.
func (e *engine) omitMirroredRows(request *placement.KeyRequest, page *placement.KeyPage) error {
	var absent []placement.ListedKey // A transfer decides about those.
	for valueBytes, readCount := 0, 1; len(page.Keys) > 0; readCount = maxVersionReadCount {
		if valueBytes >= maxExaminedValueBytes {
			page.Keys, page.Next = nil, string(e.keys.AppendKey(nil, state.DataSpace, page.Keys[0].Key))
			break
		}
		entries := make([]state.Entry, min(readCount, len(page.Keys)))
		for index := range entries {
			entries[index].Key = page.Keys[index].Key
		}
		if _, err := e.readEntries(entries); err != nil {
			return err
		}
		for _, entry := range entries {
			if entry.Version == 0 {
				absent = append(absent, page.Keys[0])
			} else if !request.IsMirroredRow(entry.Version) {
				page.Keys = append(absent, page.Keys...)
				return nil
			}
			page.Keys, valueBytes = page.Keys[1:], valueBytes+len(entry.Value)
		}
	}
	page.Keys = absent
	return nil
}

// listKey adds the key at the iterator's position to page, unless request omits it.
func listKey(page *placement.KeyPage, request *placement.KeyRequest, iterator *pebble.Iterator) error {
	stored, err := iterator.ValueAndErr()
	listed := placement.ListedKey{Key: string(schema.GetEntryKey(iterator.Key())), StoredBytes: len(stored)}
	switch {
	case err != nil || request.Space == state.DataSpace && topology.IsSystemKey(listed.Key):
		return err
	case rows.IsAddress(stored):
		address, err := rows.DecodeAddress(stored)
		if err != nil {
			return err
		}
		listed.StoredBytes = int(address.Length)
	case request.Space == state.ResultSpace:
		if _, result, err := schema.DecodeValue(stored); err != nil || request.IsMirroredResult(listed.Key, result) {
			return err
		}
	}
	page.Keys = append(page.Keys, listed)
	return nil
}
