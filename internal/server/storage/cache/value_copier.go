package cache

import "github.com/forestamp/forestamp/internal/state"

const (
	// maxValueChunkBytes bounds the memory that one retained value keeps alive.
	maxValueChunkBytes = 32 << 10
	// A chunk has room for chunkBytesPerValue for each value that may follow.
	chunkBytesPerValue = 64
)

// ValueCopier copies the values of one batch into shared chunks.
type ValueCopier struct {
	chunk          []byte
	remainingCount int // An upper bound of the values still to be copied.
	optionalBytes  int // The part of state.MaxOptionalBytes that is left.
}

func NewValueCopier(valueCount int) *ValueCopier {
	return &ValueCopier{remainingCount: valueCount, optionalBytes: state.MaxOptionalBytes}
}

// ExpectValues raises the number of values that may follow to valueCount.
func (c *ValueCopier) ExpectValues(valueCount int) {
	c.remainingCount = max(c.remainingCount, valueCount)
}

func (c *ValueCopier) CopyValue(value []byte) []byte {
	c.remainingCount--
	if c.chunk == nil || len(value) > cap(c.chunk)-len(c.chunk) {
		spareBytes := max(c.remainingCount, 0) * max(chunkBytesPerValue, len(value)/4)
		c.chunk = make([]byte, 0, max(len(value), min(len(value)+spareBytes, maxValueChunkBytes)))
	}
	start := len(c.chunk)
	c.chunk = append(c.chunk, value...)
	return c.chunk[start:len(c.chunk):len(c.chunk)]
}

// SetValue gives entry a copy of value, or only its length.
func (c *ValueCopier) SetValue(entry *state.Entry, version uint64, value []byte) {
	entry.Version, entry.Value, entry.OmittedBytes = version, nil, 0
	switch {
	case version == 0:
		c.remainingCount--
	case entry.MayOmit && len(value) > c.optionalBytes:
		entry.OmittedBytes = int32(len(value))
	default:
		if entry.Value = c.CopyValue(value); entry.MayOmit {
			c.optionalBytes -= len(value)
		}
	}
}
