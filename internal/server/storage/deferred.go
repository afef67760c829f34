package storage

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/server/storage/lsm"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/state"
)

const (
	// The pending attempts can exceed the memory. Once maxCompletePendingBytes of them are read,
	// those of minShortenedBytes or more lack their steps.
	maxCompletePendingBytes = 8 << 20
	minShortenedBytes       = 512
)

// deferredGeneration holds the DeferredSpace entries written between two seals.
type deferredGeneration map[string]state.Entry

// deferredBuffer holds the unflushed DeferredSpace entries. They are rare, large
// and read only by slot range, so they stay out of the write buffer.
type deferredBuffer struct {
	mutex       sync.Mutex
	generations []deferredGeneration // Oldest first; all but the last are sealed.
}

func (g deferredGeneration) getBytes() (total int64) {
	for key, entry := range g {
		total += int64(len(key) + len(entry.Value))
	}
	return total
}

// putEntry copies entry and returns the change of the buffer's size.
func (b *deferredBuffer) putEntry(entry *state.Entry) (addedBytes int) {
	stored := state.Entry{Space: state.DeferredSpace, Key: strings.Clone(entry.Key), Value: bytes.Clone(entry.Value), Version: entry.Version}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	newest := b.generations[len(b.generations)-1]
	replaced := newest[stored.Key]
	newest[stored.Key] = stored
	return len(stored.Key) + len(stored.Value) - len(replaced.Key) - len(replaced.Value)
}

// findEntry returns the newest entry of key. Its value is never modified.
func (b *deferredBuffer) findEntry(key string) (entry state.Entry, found bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for i := len(b.generations) - 1; i >= 0 && !found; i-- {
		entry, found = b.generations[i][key]
	}
	return entry, found
}

func (b *deferredBuffer) sealGeneration() deferredGeneration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.generations = append(b.generations, deferredGeneration{})
	return b.generations[len(b.generations)-2]
}

// dropOldestGeneration is called when Pebble holds that generation.
func (b *deferredBuffer) dropOldestGeneration() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.generations = slices.Delete(b.generations, 0, 1)
}

// visitDeferred calls visit with the entries of the slots in (after, through] in key
// order until it returns false; only with those of the sorted keys, if there are any.
// A value is valid only during the call.
func (e *engine) visitDeferred(after, through state.Slot, keys []string, visit func(state.Entry) bool) error {
	if after >= through {
		return nil
	}
	isListed := func(key string) bool {
		_, found := slices.BinarySearch(keys, key)
		return found || len(keys) == 0
	}
	newest := deferredGeneration{}
	e.deferred.mutex.Lock()
	for _, generation := range e.deferred.generations {
		for key, entry := range generation {
			if slot := schema.GetDeferredSlot(key); slot > after && slot <= through && isListed(key) {
				newest[key] = entry
			}
		}
	}
	iterator, err := e.database.NewIter(&pebble.IterOptions{LowerBound: schema.GetDeferredBound(after), UpperBound: schema.GetDeferredBound(through)})
	e.deferred.mutex.Unlock()
	if err != nil {
		return err
	}
	unflushed := slices.Sorted(maps.Keys(newest))
	for valid := iterator.First(); valid || len(unflushed) > 0; {
		entry := state.Entry{Space: state.DeferredSpace}
		if len(unflushed) > 0 && (!valid || unflushed[0] <= string(iterator.Key()[1:])) {
			entry, unflushed = newest[unflushed[0]], unflushed[1:]
		} else {
			entry.Key = string(iterator.Key()[1:])
			if isListed(entry.Key) {
				entry.Version, entry.Value, err = schema.ReadIteratorValue(iterator)
			}
		}
		if err != nil || entry.Version != 0 && !visit(entry) {
			break
		}
		if valid && entry.Key == string(iterator.Key()[1:]) {
			valid = iterator.Next()
		}
	}
	return cmp.Or(err, iterator.Close())
}

// addDeferred completes a read whose records are filled in. It lowers Through
// to the first slot at which records and entries total MaxBytes.
func (e *engine) addDeferred(read *state.RecordRead) error {
	recordCount, byteCount, slot := 0, 0, read.After
	// advanceSlot counts the records up to last, and reports whether the read is full before that slot.
	advanceSlot := func(last state.Slot) bool {
		for slot == read.After || byteCount < read.MaxBytes {
			if recordCount == len(read.Records) || read.Records[recordCount].Slot > last {
				slot = last
				return false
			}
			slot = read.Records[recordCount].Slot
			byteCount += len(read.Records[recordCount].Data)
			if recordCount++; slot == last {
				return false
			}
		}
		return true
	}
	full, deferredBytes := false, 0
	err := e.visitDeferred(read.After, read.Through, read.DeferredKeys, func(entry state.Entry) bool {
		if entry.Key <= read.DeferredAfter {
			return true
		}
		if next := schema.GetDeferredSlot(entry.Key); next != slot {
			full = advanceSlot(next)
		}
		if read.IsTruncated = !full && read.MaxDeferredBytes > 0 && deferredBytes >= read.MaxDeferredBytes; full || read.IsTruncated {
			return false
		}
		entry.Value = bytes.Clone(entry.Value)
		read.Deferred, byteCount, deferredBytes = append(read.Deferred, entry), byteCount+len(entry.Value), deferredBytes+len(entry.Value)
		return true
	})
	if full || slot < read.Through && advanceSlot(read.Through) {
		read.Records, read.Through = read.Records[:recordCount], slot
	}
	// The entries are deleted after the records, so this detects a concurrent deletion.
	if read.After < e.records.GetCompactedSlot() {
		read.Compacted, read.Records, read.Deferred = true, nil, nil
	}
	return err
}

// readDeferredEntry fills in one entry of DeferredSpace.
func (e *engine) readDeferredEntry(entry *state.Entry) error {
	// Pebble holds a generation before the buffer drops it.
	if unflushed, found := e.deferred.findEntry(entry.Key); found {
		entry.Version, entry.Value = unflushed.Version, unflushed.Value
		return nil
	}
	key := append([]byte{schema.DeferredPrefix}, entry.Key...)
	iterator, err := e.database.NewIter(&pebble.IterOptions{LowerBound: key, UpperBound: append(slices.Clip(key), 0)})
	if err != nil {
		return err
	}
	if iterator.First() {
		entry.Version, entry.Value, err = schema.ReadIteratorValue(iterator)
		entry.Value = bytes.Clone(entry.Value)
	}
	return errors.Join(err, iterator.Close())
}

func isDeferredRead(batch *state.ReadBatch) bool {
	return len(batch.Entries) > 0 && batch.Entries[0].Space == state.DeferredSpace
}

func (e *engine) readPendingAttempts() (pending []state.Entry, err error) {
	byteCount := 0
	err = e.visitDeferred(0, math.MaxUint64, nil, func(entry state.Entry) bool {
		if entry.Version == state.DeferredPending {
			if byteCount += len(entry.Value); byteCount > maxCompletePendingBytes && len(entry.Value) >= minShortenedBytes {
				entry = wire.OmitSteps(entry)
			}
			entry.Value = bytes.Clone(entry.Value)
			pending = append(pending, entry)
		}
		return true
	})
	return pending, err
}

// writeDeferredTables writes the job's entries, and deletes those whose records are deleted.
func (e *engine) writeDeferredTables(job *flushJob, tables *tableSetWriter) error {
	start, end := []byte{schema.DeferredPrefix}, schema.GetDeferredBound(job.metadata.GetDeletedDeferredSlot())
	exist, err := lsm.CheckKeysExist(e.database.DB, start, end)
	if exist && err == nil {
		err = tables.writeRangeDeletions(pebble.KeyRange{Start: start, End: end})
	}
	if err != nil {
		return err
	}
	for _, key := range slices.Sorted(maps.Keys(job.deferred)) {
		if schema.GetDeferredSlot(key) <= job.metadata.GetDeletedDeferredSlot() {
			continue
		}
		entry := job.deferred[key]
		if err := tables.writeKey(append([]byte{schema.DeferredPrefix}, key...), schema.AppendValue(nil, entry.Version, entry.Value)); err != nil {
			return err
		}
	}
	return nil
}
