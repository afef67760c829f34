package cache

import "github.com/forestamp/forestamp/internal/server/storage/offheap"

const (
	// The memory of a removed row is reused if it has under maxFreeRowWordCount words.
	maxFreeRowWordCount = 256
	// maxFreeRowCount exceeds the deletions of a batch.
	maxFreeRowCount = 16 << 10
)

// freeRows lists rows of the cache that writes have removed. A moved item thus takes the memory of its
// old key, which a compaction of the segment would regain only by copying several other rows.
type freeRows struct {
	offsets [maxFreeRowWordCount][]uint32 // By size. Both are in words.
	count   int
}

func (f *freeRows) addRow(offset, size int) {
	if wordCount := size / offheap.WordBytes; wordCount < maxFreeRowWordCount && f.count < maxFreeRowCount {
		f.offsets[wordCount], f.count = append(f.offsets[wordCount], uint32(offset/offheap.WordBytes)), f.count+1
	}
}

// takeRow returns a row of minSize or one word more. The size is 0 if there is none.
func (f *freeRows) takeRow(minSize int) (offset, size int) {
	for size = minSize; size <= minSize+offheap.WordBytes && size/offheap.WordBytes < maxFreeRowWordCount; size += offheap.WordBytes {
		if offsets := &f.offsets[size/offheap.WordBytes]; len(*offsets) > 0 {
			last := len(*offsets) - 1
			offset, *offsets, f.count = int((*offsets)[last])*offheap.WordBytes, (*offsets)[:last], f.count-1
			return offset, size
		}
	}
	return 0, 0
}

// removeAllRows must precede any move of the rows in a segment, and its release.
func (f *freeRows) removeAllRows() {
	if f.count > 0 {
		*f = freeRows{}
	}
}
