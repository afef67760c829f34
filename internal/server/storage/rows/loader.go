package rows

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/forestamp/forestamp/internal/server/storage/frame"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
)

const (
	// maxLoadedBytes of rows are read together.
	maxLoadedBytes = 1 << 20
	// Rows share one read of up to maxJoinedPageCount pages if at most maxSkippedPageCount lie between them.
	maxJoinedPageCount  = maxLoadedBytes / PageBytes
	maxSkippedPageCount = 2
)

// Sequence yields Pebble keys and values, each valid until the next.
type Sequence = iter.Seq2[[]byte, []byte]

// GetIteratorRows yields all rows of iterator, whose Close returns any error.
func GetIteratorRows(iterator *pebble.Iterator) Sequence {
	return func(yield func(key, stored []byte) bool) {
		for valid := iterator.First(); valid && YieldIteratorRow(iterator, yield); {
			valid = iterator.Next()
		}
	}
}

func YieldIteratorRow(iterator *pebble.Iterator, yield func(key, stored []byte) bool) bool {
	stored, err := iterator.ValueAndErr()
	return err == nil && yield(iterator.Key(), stored)
}

// rowVisitor receives a Pebble key and its inline value, valid during the call, and returns the size that it counts them as.
type rowVisitor func(key, value []byte) (byteCount int, err error)

// rowLoader holds the rows whose values are read together.
type rowLoader struct {
	data         []byte // Of each row, the key and then the inline value or the stored row.
	rows         []loadedRow
	addressed    []loadedRow // Those with an address, in its order.
	ranges       []PageRange
	rangeStarts  []int // In addressed.
	decompressed []byte
}

type loadedRow struct {
	address                 Address
	keyStart, keyEnd, limit int
}

var rowLoaders = sync.Pool{New: func() any { return new(rowLoader) }}

// LoadRows passes rows to visit in their order, with each address replaced by its value, until it has passed
// maxCount rows or maxBytes. It returns the key of the next row, or nil. The caller holds a pin for the addresses.
func (r *Files) LoadRows(rows Sequence, maxCount, maxBytes int, visit rowVisitor) (nextKey []byte, err error) {
	l := rowLoaders.Get().(*rowLoader)
	defer rowLoaders.Put(l)
	l.data, l.rows = l.data[:0], l.rows[:0]
	pendingBytes := 0
	visitPending := func() {
		err = l.readAddressedRows(r)
		for i := 0; i < len(l.rows) && err == nil; i++ {
			key := l.data[l.rows[i].keyStart:l.rows[i].keyEnd]
			if maxBytes <= 0 {
				nextKey = bytes.Clone(key)
				return
			}
			var value []byte
			var byteCount int
			if value, err = l.getValue(r, l.rows[i]); err == nil {
				byteCount, err = visit(key, value)
			}
			maxCount, maxBytes = maxCount-1, maxBytes-byteCount
		}
		l.data, l.rows, pendingBytes = l.data[:0], l.rows[:0], 0
	}
	for key, stored := range rows {
		if maxCount <= 0 || maxBytes <= 0 {
			return bytes.Clone(key), nil
		}
		added := loadedRow{keyStart: len(l.data), keyEnd: len(l.data) + len(key)}
		if added.address, err = DecodeAddress(stored); err != nil {
			return nil, err
		}
		if length := int(added.address.Length); length == 0 {
			l.data, pendingBytes = append(append(l.data, key...), stored...), pendingBytes+len(key)+len(stored)
		} else {
			l.data, pendingBytes = slices.Grow(append(l.data, key...), length)[:added.keyEnd+length], pendingBytes+length
		}
		added.limit = len(l.data)
		if l.rows = append(l.rows, added); len(l.rows) >= maxCount || pendingBytes >= min(maxBytes, maxLoadedBytes) {
			if visitPending(); nextKey != nil || err != nil {
				return nextKey, err
			}
		}
	}
	visitPending()
	return nextKey, err
}

func (l *rowLoader) readAddressedRows(files *Files) error {
	l.addressed, l.ranges, l.rangeStarts = l.addressed[:0], l.ranges[:0], l.rangeStarts[:0]
	for _, row := range l.rows {
		if row.address.Length > 0 {
			l.addressed = append(l.addressed, row)
		}
	}
	slices.SortFunc(l.addressed, func(a, b loadedRow) int {
		if a.address.FileNumber != b.address.FileNumber {
			return cmp.Compare(a.address.FileNumber, b.address.FileNumber)
		}
		return cmp.Compare(a.address.Offset, b.address.Offset)
	})
	for index, row := range l.addressed {
		pages := row.address.GetPages()
		if index > 0 {
			last := &l.ranges[len(l.ranges)-1]
			if pages.File == last.File && uint(pages.First-last.First) <= uint(last.Count+maxSkippedPageCount) && last.Count < maxJoinedPageCount {
				last.Count = max(last.Count, pages.First+pages.Count-last.First)
				continue
			}
		}
		l.ranges, l.rangeStarts = append(l.ranges, pages), append(l.rangeStarts, index)
	}
	l.rangeStarts = append(l.rangeStarts, len(l.addressed))
	return files.ReadPages(l.ranges, func(index int, payload PagePayload) error {
		for _, row := range l.addressed[l.rangeStarts[index]:l.rangeStarts[index+1]] {
			start := int(row.address.Offset) - l.ranges[index].First*PayloadBytes
			if start+int(row.address.Length) > len(payload.Data) {
				return cmp.Or(payload.ChecksumError, files.newMismatchError(row.address))
			}
			copy(l.data[row.keyEnd:row.limit], payload.Data[start:])
		}
		return nil
	})
}

func (l *rowLoader) getValue(files *Files, row loadedRow) ([]byte, error) {
	data := l.data[row.keyEnd:row.limit]
	if row.address.Length == 0 {
		return data, nil
	}
	stored, length := DecodeStoredRow(data)
	if length != len(data) || !bytes.Equal(stored.Key, schema.GetEntryKey(l.data[row.keyStart:row.keyEnd])) {
		return nil, files.newMismatchError(row.address)
	}
	return stored.GetDatabaseValue(&l.decompressed)
}

func (r *Files) newMismatchError(address Address) error {
	return cmp.Or(r.ValidateAddress(address), frame.NewCorruptionError(r.GetPath(address.FileNumber), int64(address.GetPages().First)*PageBytes, errRowMismatch))
}
